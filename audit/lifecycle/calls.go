package lifecycle

// This file makes each kind of call on a transient collection, and records it. No call is repeated.

import (
	"errors"
	"fmt"
	"math/rand"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
)

const (
	patience = 20 * time.Second

	// neverSent is the status of a call that could not connect. Such a call is not recorded.
	neverSent = -1
)

var (
	dims        = []int{8, 12}     // so half of the new instances have another dim than the last
	importSizes = []int{100, 1000} // rows that make one partition, and several
)

// settings is the part of a collection's description that tells its instances apart.
type settings struct {
	Name   string  `json:"name,omitempty"`
	Dim    int     `json:"dim"`
	Recall float64 `json:"target_recall"`
}

func (s settings) into(call *history.Call) error {
	call.Tag, call.Dim = history.TagOf(s.Recall), s.Dim
	if s.Name != call.Collection || call.Tag <= 0 {
		return fmt.Errorf("%w: %+v", api.ErrMalformed, s)
	}
	return nil
}

func (n *name) path(kind history.Kind) string { return fmt.Sprint("/", n.name, "/", kind) }

// send makes a call, has read copy a good reply into it, and records it.
func (n *name) send(call *history.Call, method, path string, request, reply any, read func() error) *history.Call {
	call.Collection, call.Sent = n.name, n.Log.Now()
	err := api.Call(method, n.Servers[call.Server]+"/v1/collections"+path, patience, request, reply)
	call.Done = n.Log.Now()
	if api.NeverSent(err) {
		call.Status = neverSent
		return call
	}
	if err == nil {
		err = read()
	}
	if call.Status = api.StatusOf(err); err != nil {
		call.Error, call.Malformed = err.Error(), errors.Is(err, api.ErrMalformed)
		if (call.Kind == history.Upsert || call.Kind == history.Delete) && !api.NotTaken(err) {
			call.Outcome = history.Unknown
		}
	}
	n.Log.Add(history.Entry{Call: call})
	return call
}

func (n *name) newInstance(kind history.Kind, server int) *history.Call {
	return &history.Call{Kind: kind, Server: server, Tag: history.Tag(n.tags.Add(1)), Dim: dims[rand.Intn(len(dims))]}
}

func (n *name) create(server int) *history.Call {
	call := n.newInstance(history.Create, server)
	var reply settings
	return n.send(call, "PUT", "/"+n.name, settings{Dim: call.Dim, Recall: call.Tag.Recall()}, &reply, func() error {
		if history.TagOf(reply.Recall) != call.Tag || reply.Dim != call.Dim {
			return fmt.Errorf("%w: it describes another collection: %+v", api.ErrMalformed, reply)
		}
		return nil
	})
}

// importRows runs `trellis import`. Its end is unknown unless it succeeds, or says that the name is taken.
func (n *name) importRows(server int) *history.Call {
	call := n.newInstance(history.Import, server)
	call.Collection, call.Rows = n.name, importSizes[rand.Intn(len(importSizes))]
	file := filepath.Join(n.Dir, fmt.Sprintf("rows-%d.fbin", call.Tag))
	defer os.Remove(file)
	err := load.WriteRows(file, call.Rows, call.Dim, func(row uint64) history.Vector { return n.Space.Vector(call.Tag.Row(row)) })
	if err != nil || api.NeverSent(api.Ready(n.Servers[server])) {
		call.Status = neverSent
		return call
	}
	call.Sent = n.Log.Now()
	_, err = n.Binary.Run(patience, "import", "--url", n.Servers[server], "--collection", n.name, "--target-recall", fmt.Sprint(call.Tag.Recall()), file)
	call.Done = n.Log.Now()
	if call.Status = api.StatusOf(err); err != nil {
		if call.Error = err.Error(); strings.Contains(call.Error, "of that name exists") {
			call.Status = http.StatusConflict
		}
	}
	n.Log.Add(history.Entry{Call: call})
	return call
}

func (n *name) drop(server int) *history.Call { return n.described(history.Drop, "DELETE", server) }

func (n *name) describe(server int) { n.described(history.Describe, "GET", server) }

func (n *name) described(kind history.Kind, method string, server int) *history.Call {
	call := &history.Call{Kind: kind, Server: server}
	var reply settings
	return n.send(call, method, "/"+n.name, nil, &reply, func() error { return reply.into(call) })
}

func (n *name) catalog(server int) {
	call := &history.Call{Kind: history.Catalog, Server: server}
	var reply struct{ Collections []settings }
	n.send(call, "GET", "", nil, &reply, func() error {
		for _, listed := range reply.Collections {
			if listed.Name == n.name {
				return listed.into(call)
			}
		}
		return nil
	})
}

func (n *name) upsert(server int, id uint64, dim int) *history.Call {
	vector := n.Space.Vector(history.Key(id))
	point := map[string]any{"id": id, "vector": vector[:dim]}
	return n.write(&history.Call{Kind: history.Upsert, Server: server, ID: id, Dim: dim}, map[string]any{"points": []any{point}})
}

func (n *name) delete(server int, id uint64) {
	n.write(&history.Call{Kind: history.Delete, Server: server, ID: id}, map[string]any{"ids": []uint64{id}})
}

func (n *name) write(call *history.Call, request any) *history.Call {
	var reply struct{ Results []load.WriteResult }
	return n.send(call, "POST", n.path(call.Kind), request, &reply, func() error {
		if !load.Answers(reply.Results, []history.Item{{ID: call.ID}}) {
			return fmt.Errorf("%w: %+v", api.ErrMalformed, reply)
		}
		call.Outcome = reply.Results[0].Outcome
		return nil
	})
}

func (n *name) get(server int, ids []uint64) *history.Call {
	call := &history.Call{Kind: history.Get, Server: server}
	var reply load.GetReply
	return n.send(call, "POST", n.path(call.Kind), map[string]any{"ids": ids}, &reply, func() (err error) {
		call.Items, err = reply.Items(ids)
		return err
	})
}

func (n *name) search(server int, id uint64, dim int) {
	call := &history.Call{Kind: history.Search, Server: server, ID: id, Dim: dim}
	vector := n.Space.Vector(history.Key(id))
	var reply struct {
		Hits    load.Hits
		Partial bool
	}
	n.send(call, "POST", n.path(call.Kind), map[string]any{"vector": vector[:dim], "deadline_ms": 1000}, &reply, func() error {
		call.Hits, call.Partial = reply.Hits, reply.Partial
		return nil
	})
}

func (n *name) list(server int) {
	call := &history.Call{Kind: history.List, Server: server}
	var reply load.ListReply
	n.send(call, "POST", n.path(call.Kind), map[string]any{"from": history.FirstWrittenID}, &reply, func() (err error) {
		call.Page, err = reply.Page(history.FirstWrittenID)
		return err
	})
}
