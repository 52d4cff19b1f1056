// Package load is the recorder: clients that write, read and search through every server, and
// note all that they send and receive. It judges nothing.
package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
)

// patience is far beyond any deadline, so that what a paused server says on waking is recorded.
const patience = 20 * time.Second

// Client makes recorded calls on one collection.
type Client struct {
	Log        *history.Log
	Space      *history.Space
	Servers    []string
	Collection string
	readBack   bool
}

type point struct {
	ID        api.ID    `json:"id"`
	Vector    []float32 `json:"vector"`
	Partition int       `json:"partition,omitempty"`
}

// call sends a request to a random server. It tries another only if it could not connect.
func (c *Client) call(op *history.Op, request, reply any) (err error) {
	op.Collection, op.ReadBack = c.Collection, c.readBack
	wait := patience
	if op.Query != nil {
		wait += op.Query.Deadline
	}
	op.Sent = c.Log.Now()
	for _, op.Server = range rand.Perm(len(c.Servers)) {
		url := fmt.Sprintf("%s/v1/collections/%s/%s", c.Servers[op.Server], c.Collection, op.Kind)
		if err = api.Call("POST", url, wait, request, reply); !api.NeverSent(err) {
			break
		}
	}
	op.Done = c.Log.Now()
	return err
}

func (c *Client) record(op *history.Op, err error) *history.Op {
	if err != nil {
		op.Error, op.Malformed = err.Error(), errors.Is(err, api.ErrMalformed)
	}
	c.Log.Add(history.Entry{Op: op})
	return op
}

// Upsert stores each item's vector under its id.
func (c *Client) Upsert(items []history.Item) *history.Op {
	points := make([]point, len(items))
	for i, item := range items {
		vector := c.Space.Vector(item.Vector)
		points[i] = point{ID: api.ID(item.ID), Vector: vector[:]}
	}
	return c.write(&history.Op{Kind: history.Upsert, Items: items}, map[string]any{"points": points})
}

// Delete removes ids.
func (c *Client) Delete(ids []uint64) *history.Op {
	return c.write(&history.Op{Kind: history.Delete, Items: itemsOf(ids)}, map[string]any{"ids": ids})
}

// WriteResult is one item of the reply to a write.
type WriteResult struct {
	ID        api.ID
	Outcome   history.Outcome
	Partition *int
	Reason    string
}

func (c *Client) write(op *history.Op, request any) *history.Op {
	var reply struct{ Results []WriteResult }
	err := c.call(op, request, &reply)
	if err == nil && !Answers(reply.Results, op.Items) {
		err = fmt.Errorf("%w: %+v", api.ErrMalformed, reply)
	}
	for i := range op.Items {
		item := &op.Items[i]
		item.Partition = history.NoPartition
		switch {
		case err == nil:
			result := reply.Results[i]
			item.Outcome, item.Reason = result.Outcome, result.Reason
			if result.Partition != nil {
				item.Partition = *result.Partition
			}
		case api.NotTaken(err):
			item.Outcome = history.Refused
		default:
			item.Outcome = history.Unknown
		}
	}
	return c.record(op, err)
}

// Answers reports whether there is one outcome for each item, in the order sent.
func Answers(results []WriteResult, items []history.Item) bool {
	if len(results) != len(items) {
		return false
	}
	for i, r := range results {
		known := r.Outcome == history.Saved || r.Outcome == history.Refused || r.Outcome == history.Unknown
		if uint64(r.ID) != items[i].ID || !known {
			return false
		}
	}
	return true
}

// Get reads ids, which must be distinct.
func (c *Client) Get(ids []uint64) *history.Op { return c.record(c.get(ids)) }

func (c *Client) get(ids []uint64) (*history.Op, error) {
	op := &history.Op{Kind: history.Get, Items: itemsOf(ids)}
	var reply GetReply
	err := c.call(op, map[string]any{"ids": ids}, &reply)
	if err == nil {
		op.Items, err = reply.Items(ids)
	}
	return op, err
}

// GetReply is the reply to a get.
type GetReply struct{ Points []point }

// Items returns what the reply shows for each id that was asked for.
func (r *GetReply) Items(ids []uint64) ([]history.Item, error) {
	items := itemsOf(ids)
	unanswered := map[uint64]*history.Item{}
	for i, id := range ids {
		unanswered[id] = &items[i]
	}
	for _, p := range r.Points {
		item := unanswered[uint64(p.ID)]
		if item == nil {
			return items, fmt.Errorf("%w: id %d is repeated or was not asked for", api.ErrMalformed, p.ID)
		}
		item.Found, item.Partition = history.PrintOf(p.Vector), p.Partition
		delete(unanswered, uint64(p.ID))
	}
	return items, nil
}

// Count asks some server for the collection's count. A call that fails is not recorded.
func (c *Client) Count() {
	op := &history.Op{Kind: history.Count, Collection: c.Collection, ReadBack: c.readBack, Server: rand.Intn(len(c.Servers)), Sent: c.Log.Now()}
	var reply struct {
		Count   int
		Current bool `json:"count_is_current"`
	}
	if api.Call("GET", c.Servers[op.Server]+"/v1/collections/"+c.Collection, patience, nil, &reply) == nil {
		op.Done, op.Count, op.Current = c.Log.Now(), reply.Count, reply.Current
		c.record(op, nil)
	}
}

// Hits are those of a reply.
type Hits []history.Hit

// UnmarshalJSON takes ids in either of their forms.
func (hits *Hits) UnmarshalJSON(text []byte) error {
	var sent []struct {
		ID       api.ID
		Distance float32
	}
	err := json.Unmarshal(text, &sent)
	for _, hit := range sent {
		*hits = append(*hits, history.Hit{ID: uint64(hit.ID), Distance: hit.Distance})
	}
	return err
}

// Search asks for the nearest neighbours.
func (c *Client) Search(query history.Query) *history.Op {
	asked := c.Space.Asked(&query)
	return c.record(c.SearchFor(asked[:], query))
}

// SearchFor asks for those of any vector, and records nothing.
func (c *Client) SearchFor(vector []float32, query history.Query) (*history.Op, error) {
	op := &history.Op{Kind: history.Search, Query: &query}
	request := map[string]any{"vector": vector, "k": query.K()}
	if query.Deadline != history.DefaultDeadline {
		request["deadline_ms"] = query.Deadline.Milliseconds()
	}
	if query.Beam != 0 {
		request["beam"] = query.Beam
	}
	var reply struct {
		Hits    Hits
		Partial bool
		Missing []int `json:"missing_partitions"`
	}
	err := c.call(op, request, &reply)
	query.Hits, query.Partial, query.Missing = reply.Hits, reply.Partial, reply.Missing
	return op, err
}

func itemsOf(ids []uint64) []history.Item {
	items := make([]history.Item, len(ids))
	for i, id := range ids {
		items[i].ID = id
	}
	return items
}
