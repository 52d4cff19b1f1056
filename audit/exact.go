package main

import (
	"context"
	"fmt"
	"math"
	"math/rand"
	"net/http"
	"sync/atomic"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
	"trellis/audit/parallel"
)

// searchExactly keeps overwriting some vectors with others that are elsewhere, but about as far from the query.
// An exact reply must still have every resting vector that is nearer than its last hit.
func (r *recording) searchExactly(ctx context.Context) {
	if !r.exact {
		return
	}
	const each, writers, searchers, batch, k = 2000, 2, 3, 250, 1000
	name := r.importGaussian(ctx, "exact", history.Form{})
	resting, points := make([]history.Vector, each), []any{}
	for id := range resting {
		resting[id] = onShell()
		points = append(points, pointOf(uint64(id), resting[id][:]...))
	}
	insist(ctx, func() error { return upsertAll(r.anyURL(name), points) })

	var judged atomic.Int64
	shake := func() {
		var points []any
		for _, i := range rand.Perm(each)[:batch] {
			vector := onShell()
			points = append(points, pointOf(uint64(each+i), vector[:]...))
		}
		_ = upsertAll(r.anyURL(name), points) // any outcome will do
	}
	search := func() {
		var reply struct {
			Hits    load.Hits
			Partial bool
		}
		query := gaussian(0.02)
		request := map[string]any{"vector": query, "k": k, "exact": true, "deadline_ms": 5000}
		if api.Call(http.MethodPost, r.anyURL(name)+"/search", 20*time.Second, request, &reply) != nil || reply.Partial {
			return
		}
		if judged.Add(1); len(reply.Hits) != k {
			r.log.Mishap(6, fmt.Sprintf("a full exact reply had %d hits, and not %d", len(reply.Hits), k))
		} else if skipped := skippedBy(reply.Hits, query, resting); len(skipped) > 0 {
			r.log.Mishap(6, fmt.Sprintf("a full exact reply lacked the resting ids %v, which are nearer than its last hit", skipped))
		}
	}
	parallel.AtMost(writers+searchers, writers+searchers, func(client int) {
		for ; ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
			if client < writers {
				shake()
			} else {
				search()
			}
		}
	})
	r.tell(6, "that were exact, amid overwrites", judged.Load())
}

// onShell returns a vector of length 4, which is shorter than nearly all imported rows.
func onShell() history.Vector {
	vector, square := gaussian(1), 0.0
	for _, x := range vector {
		square += float64(x * x)
	}
	for j := range vector {
		vector[j] *= float32(4 / math.Sqrt(square))
	}
	return vector
}

// skippedBy returns the positions of the vectors that are clearly nearer than the last hit, and are not hits.
func skippedBy(hits load.Hits, query history.Vector, vectors []history.Vector) (ids []int) {
	found := map[uint64]bool{}
	for _, hit := range hits {
		found[hit.ID] = true
	}
	for id, vector := range vectors {
		var distance float32
		for j, x := range vector {
			distance += (x - query[j]) * (x - query[j])
		}
		if !found[uint64(id)] && distance*1.00001 < hits[len(hits)-1].Distance {
			ids = append(ids, id)
		}
	}
	return ids
}
