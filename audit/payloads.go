package main

// This file checks promise 17 on a collection of string ids. Each payload names its point's id and vector, so
// any reply can be judged by itself. And each id has one writer, which knows what it must hold.

import (
	"context"
	"fmt"
	"log"
	"math"
	"math/rand"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"trellis/audit/api"
	"trellis/audit/filters"
	"trellis/audit/history"
	"trellis/audit/parallel"
)

const payloadBatch = 8

type payload struct {
	Owner   string      `json:"owner"`
	Vector  history.Key `json:"vector"`
	Padding string      `json:"padding"`
	Note    int32       `json:"note,omitempty"` // set by a change of payload, and removed by an overwrite
}

// shownPoint is a hit, or a point of a get.
type shownPoint struct {
	ID       string
	Vector   []float32
	Distance float64
	Payload  payload
}

type payloadClients struct {
	*recording
	collection string
	space      *history.Space
	judged     atomic.Int64
}

// writePayloads goes on until ctx is done. The collection grows meanwhile, so that its cells change.
func (r *recording) writePayloads(ctx context.Context) {
	if r.payloads == 0 {
		return
	}
	c := &payloadClients{recording: r, collection: r.name(history.TransientRole + "payloads"), space: r.loads[0].Space}
	settings := r.form.Settings(history.Dim)
	settings["id_type"], settings["fields"] = "string", map[string]string{"note": "integer"}
	insist(ctx, func() error { return api.Call(http.MethodPut, r.anyURL(c.collection), time.Minute, settings, nil) })
	parallel.AtMost(r.payloads, r.payloads, func(int) {
		held := map[string]payload{} // the zero payload for an id that was deleted
		for ; ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
			c.step(held)
		}
		for _, ids := range inBatches(held, 500) {
			if !r.stuck && api.Await(time.Minute, func() error { return c.get(ids, held) }) != nil {
				r.log.Mishap(history.PayloadPromise, "the payloads could not be read back")
			}
		}
	})
	r.tell(history.PayloadPromise, "with payloads", c.judged.Load())
}

func (r *recording) searchWithFilters(ctx context.Context) {
	if r.filters > 0 {
		name := r.name(history.TransientRole + "filters")
		c := &filters.Clients{Log: r.log, Space: r.loads[0].Space, AnyURL: func() string { return r.anyURL(name) }, AllCalls: r.allCalls}
		jobs := []func(){func() { r.tell(history.PayloadPromise, "with a filter", c.Run(ctx, r.filters)) }, func() { r.countReassignments(ctx, name) }}
		if r.backups > 0 {
			jobs = append(jobs, func() { r.keepBackingUp(ctx, name, c) }, func() { r.exportInParts(ctx, name, c) })
		}
		parallel.AtMost(len(jobs), len(jobs), func(i int) { jobs[i]() })
	}
}

// countReassignments shows whether a collection's cells changed. The record leaves out transient collections.
func (r *recording) countReassignments(ctx context.Context, name string) {
	most := map[int]int{}
	for turn := 0; ctx.Err() == nil; turn++ {
		if status, err := api.GetStatus(r.urls[turn%len(r.urls)]); err == nil {
			for _, p := range status.Partitions {
				if p.Collection == name && p.Reassignments > most[p.ID] {
					most[p.ID] = p.Reassignments
				}
			}
		}
		time.Sleep(time.Second)
	}
	total := 0
	for _, count := range most {
		total += count
	}
	log.Printf("%d vectors of %s were reassigned", total, name)
}

// inBatches returns the ids, in no fixed order.
func inBatches(held map[string]payload, size int) (batches [][]string) {
	for id := range held {
		if len(batches) == 0 || len(batches[len(batches)-1]) == size {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], id)
	}
	return batches
}

// step inserts, overwrites, changes or deletes a few points, and reads one during that and all after it.
func (c *payloadClients) step(held map[string]payload) {
	call := []string{"upsert", "upsert", "payload", "payload", "delete"}[rand.Intn(5)]
	var ids []string
	if len(held) > 0 && rand.Intn(3) > 0 {
		ids = inBatches(held, payloadBatch)[0]
	} else {
		for call = "upsert"; len(ids) < 2*payloadBatch; {
			ids = append(ids, fmt.Sprint(rand.Int63(), strings.Repeat("/é", rand.Intn(20))))
		}
	}
	next, points := make([]payload, len(ids)), make([]any, len(ids))
	for i, id := range ids {
		switch call {
		case "upsert":
			next[i] = payload{Owner: id, Vector: history.Key(rand.Int31()), Padding: strings.Repeat("x", rand.Intn(1<<rand.Intn(14)))}
			points[i] = map[string]any{"id": id, "vector": c.space.Vector(next[i].Vector), "payload": next[i]}
		case "payload":
			next[i] = held[id]
			next[i].Note = rand.Int31()
			points[i] = map[string]any{"id": id, "set": map[string]any{"note": next[i].Note}}
		}
	}
	request := map[string]any{"points": points}
	if call == "delete" {
		request = map[string]any{"ids": ids}
	}

	old := held[ids[0]]
	var reply struct {
		Results []struct {
			ID, Code string
			Outcome  history.Outcome
		}
	}
	var err error
	together(
		func() { err = c.post(call, request, &reply) },
		func() { c.search(old, nil) },
		func() { c.search(next[0], nil) },
		func() { _ = c.get(ids[:1], nil) }, // an error shows nothing
	)
	for i, id := range ids {
		switch {
		case api.NotTaken(err):
		case err == nil && (len(reply.Results) != len(ids) || reply.Results[i].ID != id):
			c.breach("a write of %q was answered by %+v", ids, reply)
		case err != nil || reply.Results[i].Outcome == history.Unknown:
			delete(held, id) // it may change at any time
		case reply.Results[i].Outcome == history.Saved:
			held[id] = next[i]
		case reply.Results[i].Code == "not_found" && held[id].Owner != "":
			c.breach("a change of the payload of %q found no such point", id)
		}
	}
	together(func() { c.search(old, held) }, func() { c.search(next[0], held) }, func() { _ = c.get(ids, held) })
}

func together(calls ...func()) { parallel.AtMost(len(calls), len(calls), func(i int) { calls[i]() }) }

func (c *payloadClients) post(call string, request, reply any) error {
	return api.Call(http.MethodPost, c.anyURL(c.collection)+"/"+call, 20*time.Second, request, reply)
}

func (c *payloadClients) breach(format string, args ...any) {
	c.log.Mishap(history.PayloadPromise, fmt.Sprintf(format, args...))
}

func (p payload) String() string {
	return fmt.Sprintf("{owner %q, vector %d, note %d, %d of padding}", p.Owner, p.Vector, p.Note, len(p.Padding))
}

func (c *payloadClients) get(ids []string, held map[string]payload) error {
	var reply struct{ Points []shownPoint }
	if err := c.post("get", map[string]any{"ids": ids}, &reply); err != nil {
		return err
	}
	shown := map[string]payload{}
	for _, p := range reply.Points {
		vector := c.space.Vector(p.Payload.Vector)
		if shown[p.ID] = p.Payload; p.Payload.Owner != p.ID || history.PrintOf(p.Vector) != history.PrintOf(vector[:]) {
			c.breach("a get gave %q the payload of another point or version: %v", p.ID, p.Payload)
		}
	}
	for _, id := range ids {
		if want, isKnown := held[id]; isKnown && shown[id] != want {
			c.breach("a get gave %q %v, after %v was saved", id, shown[id], want)
		}
	}
	return nil
}

// search asks for the vector that a payload names.
func (c *payloadClients) search(sought payload, held map[string]payload) {
	var reply struct {
		Hits    []shownPoint
		Partial bool
	}
	query := c.space.Vector(sought.Vector)
	if c.post("search", map[string]any{"vector": query, "with_payload": true, "deadline_ms": 1000}, &reply) != nil {
		return
	}
	found := false
	for _, hit := range reply.Hits {
		vector := c.space.Vector(hit.Payload.Vector)
		distance, rounding := c.form.Measure(query[:], vector[:])
		if hit.Payload.Owner != hit.ID || math.Abs(distance-hit.Distance) > rounding {
			c.breach("a search gave %q, at %v, the payload of another point or version: %v", hit.ID, hit.Distance, hit.Payload)
		} else if want, isKnown := held[hit.ID]; isKnown && hit.Payload != want {
			c.breach("a search gave %q %v, after %v was saved", hit.ID, hit.Payload, want)
		}
		found = found || hit.ID == sought.Owner
	}
	if !reply.Partial {
		if c.judged.Add(1); !found && sought.Owner != "" && held[sought.Owner] == sought && c.form.FindsOwn() {
			c.breach("a full reply lacked %v, which was saved", sought)
		}
	}
}
