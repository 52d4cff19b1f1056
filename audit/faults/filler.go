package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand"
	"net/http"
	"sync/atomic"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
	"trellis/audit/history"
	"trellis/audit/load"
	"trellis/audit/parallel"
)

const fillerDim, fillerIDs, fillerBatch = 1024, 1000, 250

// filler is a collection that a fault makes for itself, mostly to make bytes of log and traffic. Its
// calls are not recorded.
type filler struct {
	name     string
	via      *cluster.Node
	replicas nodes
}

func (s *strike) newFiller(via *cluster.Node, dim int) *filler {
	f := &filler{name: fmt.Sprint("audit-", history.TransientRole, "filler-", s.random.Int63()), via: via}
	s.try(api.Await(time.Minute, func() error {
		return api.Call(http.MethodPut, f.url(), time.Minute, map[string]int{"dim": dim}, nil)
	}))
	s.awaitPlacements(func(placements []cluster.Placement) error {
		for _, p := range placements {
			if p.Collection == f.name && len(p.Serving) == 3 {
				f.replicas = p.Nodes
				return nil
			}
		}
		return errors.New("a new collection is not served")
	})
	return f
}

func (f *filler) url() string { return f.via.URL() + "/v1/collections/" + f.name }

// fill overwrites a few ids, of fillerDim floats, until so many items are saved, or ctx is done, and returns how many were.
func (f *filler) fill(ctx context.Context, items int) int {
	var saved atomic.Int64
	parallel.AtMost(2, 2, func(int) {
		for ctx.Err() == nil && saved.Load() < int64(items) {
			var points []any
			for _, id := range rand.Perm(fillerIDs)[:fillerBatch] {
				vector := make([]int, fillerDim)
				for j := range vector {
					vector[j] = rand.Intn(199) - 99
				}
				points = append(points, map[string]any{"id": id, "vector": vector})
			}
			var reply struct{ Results []load.WriteResult }
			_ = api.Call(http.MethodPost, f.url()+"/upsert", 10*time.Second, map[string]any{"points": points}, &reply) // no results, then
			for _, result := range reply.Results {
				if result.Outcome == history.Saved {
					saved.Add(1)
				}
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
	return int(saved.Load())
}

// drop does not wait for the end. A drop that lacks a majority finishes by itself.
func (f *filler) drop() {
	go func() {
		_ = api.Await(time.Minute, func() error { // one that is left behind does no harm
			if err := api.Call(http.MethodDelete, f.url(), 10*time.Second, nil, nil); api.StatusOf(err) != http.StatusNotFound {
				return err
			}
			return nil
		})
	}()
}
