package load

// This file lists a collection's ids straight after deletes, when a stale listing is most likely.

import (
	"context"
	"fmt"
	"math"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/parallel"
)

const (
	listedDeletes = 8   // ids deleted in one batch
	listers       = 2   // listings sent at once after it
	recordedIDs   = 200 // of each page, which may hold the whole collection
)

// DeleteAndList deletes ids at about the given rate of batches, and lists from the lowest of each
// batch as soon as it is answered, until ctx is done.
func (l *Load) DeleteAndList(ctx context.Context, perSecond float64) {
	atRandomTimes(ctx, perSecond, func() {
		slots := l.pool.pickRun(listedDeletes)
		ids := idsOf(slots)
		l.note(slots, l.Delete(ids))
		from := ids[0]
		for _, id := range ids {
			if id < from {
				from = id
			}
		}
		parallel.AtMost(listers, listers, func(int) { l.List(from) })
	})
}

// List asks for the page of ids that begins at from.
func (c *Client) List(from uint64) *history.Op {
	op := &history.Op{Kind: history.List}
	var reply ListReply
	err := c.call(op, map[string]any{"from": from}, &reply)
	if err == nil {
		op.Page, err = reply.Page(from)
	}
	return c.record(op, err)
}

// ListReply is the reply to a listing.
type ListReply struct {
	IDs  []api.ID
	Next *api.ID
}

// Page returns the start of the reply, for the record. It fails unless all the ids are in ascending order.
func (r *ListReply) Page(from uint64) (*history.Page, error) {
	page := &history.Page{From: from, Through: math.MaxUint64}
	if r.Next != nil {
		page.Through = uint64(*r.Next) - 1
	}
	for _, id := range r.IDs {
		page.IDs = append(page.IDs, uint64(id))
	}
	for i, id := range page.IDs {
		if id < from || id > page.Through || i > 0 && id <= page.IDs[i-1] {
			return nil, fmt.Errorf("%w: id %d is out of order in the page from %d", api.ErrMalformed, id, from)
		}
	}
	if len(r.IDs) > recordedIDs {
		page.IDs, page.Through = page.IDs[:recordedIDs], page.IDs[recordedIDs-1]
	}
	return page, nil
}
