package main

// This file sends the batches that the other clients never do: one with an invalid item, one with an
// id twice, and the largest. Each round has ids of its own, so its replies can be judged at once.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand"
	"net/http"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
)

const largestBatch = 10_000

func pointOf(id uint64, vector ...float32) any { return map[string]any{"id": id, "vector": vector} }

// sendOddBatches goes on until ctx is done. A fault may spoil a round, but some must get through.
func (r *recording) sendOddBatches(ctx context.Context) {
	if !r.oddBatches {
		return
	}
	name := r.name(history.TransientRole + "batches")
	anyURL := func() string { return r.urls[rand.Intn(len(r.urls))] + "/v1/collections/" + name }
	judged := map[int]bool{}
	// expect holds that each id has the given vector, or none. It judges nothing if the get fails.
	expect := func(promise int, what string, want map[uint64][]float32) {
		var ids []uint64
		for id := range want {
			ids = append(ids, id)
		}
		var reply load.GetReply
		if api.Call(http.MethodPost, anyURL()+"/get", time.Minute, map[string]any{"ids": ids}, &reply) != nil {
			return
		}
		judged[promise] = true
		items, err := reply.Items(ids)
		for _, item := range items {
			if v := want[item.ID]; err != nil || v == nil && item.Found != 0 || v != nil && item.Found != history.PrintOf(v) {
				r.log.Mishap(promise, fmt.Sprintf("after %s, id %d did not hold %v", what, item.ID, v))
				return
			}
		}
	}
	saved := func(promise int, points []any) bool {
		err := upsertAll(anyURL(), points)
		if status := api.StatusOf(err); errors.Is(err, api.ErrMalformed) || status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge {
			r.log.Mishap(promise, fmt.Sprintf("a valid batch of %d items: %v", len(points), err))
		}
		return err == nil
	}

	for ctx.Err() == nil && api.Call(http.MethodPut, anyURL(), time.Minute, map[string]int{"dim": 2}, nil) != nil {
		time.Sleep(time.Second)
	}
	for id := uint64(1 << 32); ctx.Err() == nil; id += 2 {
		invalid := [][]float32{{1}, {1, 2, 3}, {1e30, 0}}[rand.Intn(3)]
		if err := upsertAll(anyURL(), []any{pointOf(id, 1, 2), pointOf(id, invalid...)}); err == nil {
			r.log.Mishap(history.NothingWrittenPromise, fmt.Sprintf("the vector %v was saved in a collection of dim 2", invalid))
		}
		expect(history.NothingWrittenPromise, "a batch with an invalid item", map[uint64][]float32{id: nil})
		if last := []float32{rand.Float32(), 4}; saved(history.OutcomesPromise, []any{pointOf(id+1, -9, 9), pointOf(id+1, last...)}) {
			expect(history.OutcomesPromise, "a batch with an id twice", map[uint64][]float32{id + 1: last})
		}
		if !judged[history.LimitsPromise] {
			var points []any
			want := map[uint64][]float32{}
			for i := uint64(0); i < largestBatch/2; i++ {
				want[i], want[math.MaxUint64-i] = []float32{float32(i), 1}, []float32{1, -float32(i + 1)}
			}
			for id, vector := range want {
				points = append(points, pointOf(id, vector...))
			}
			if saved(history.LimitsPromise, points) {
				expect(history.LimitsPromise, "the largest batch, of the least and the greatest ids", want)
			}
		}
		time.Sleep(500 * time.Millisecond)
	}
	for _, promise := range []int{history.NothingWrittenPromise, history.OutcomesPromise, history.LimitsPromise} {
		if !judged[promise] {
			r.log.Unstaged(promise, "no odd batch could be sent and read back")
		}
	}
}
