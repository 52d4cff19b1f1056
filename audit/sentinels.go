package main

// This file has small collections whose every full reply has one right answer, so that a single miss is a
// breach. In the other collections it would be lost in the mean recall.

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
	"trellis/audit/parallel"
)

const (
	sentinelRows = 12_000
	censusIDs    = 300
	censusFor    = 25 * time.Second
)

func gaussian(scale float32) (v history.Vector) {
	for j := range v {
		v[j] = scale * float32(rand.NormFloat64())
	}
	return v
}

func (r *recording) anyURL(collection string) string {
	return r.urls[rand.Intn(len(r.urls))] + "/v1/collections/" + collection
}

// importGaussian keeps trying, under a new name each time, until ctx is done.
func (r *recording) importGaussian(ctx context.Context, role string, form history.Form) (name string) {
	file := filepath.Join(r.dir, role+".fbin")
	defer os.Remove(file)
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		name = r.name(fmt.Sprint(history.TransientRole, role, "-", rand.Int31()))
		err := load.WriteRows(file, sentinelRows, history.Dim, func(uint64) history.Vector { return gaussian(1) })
		if err == nil {
			_, err = r.binary.Run(time.Minute, append([]string{"import", "--url", r.urls[rand.Intn(len(r.urls))], "--collection", name, file}, form.Flags()...)...)
		}
		if err == nil {
			break
		}
	}
	return name
}

// insist repeats a call until it succeeds, and reports whether it did before ctx was done.
func insist(ctx context.Context, call func() error) bool {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if call() == nil {
			return true
		}
	}
	return false
}

// fullReply returns the ids of a search's hits, or nil unless the reply was full.
func fullReply(url string, vector history.Vector, k int, exact bool) map[api.ID]bool {
	var reply struct {
		Hits    []struct{ ID api.ID }
		Partial bool
	}
	request := map[string]any{"vector": vector, "k": k, "deadline_ms": 5000}
	if exact { // older builds refuse the field
		request["exact"] = true
	}
	if api.Call(http.MethodPost, url+"/search", 20*time.Second, request, &reply) != nil || reply.Partial {
		return nil
	}
	ids := map[api.ID]bool{}
	for _, hit := range reply.Hits {
		ids[hit.ID] = true
	}
	return ids
}

// deleteAll returns nil only if the delete of each id in a range was saved.
func deleteAll(url string, from, count uint64) error {
	ids := make([]uint64, count)
	for i := range ids {
		ids[i] = from + uint64(i)
	}
	var reply struct{ Results []load.WriteResult }
	err := api.Call(http.MethodPost, url+"/delete", 20*time.Second, map[string]any{"ids": ids}, &reply)
	for _, result := range reply.Results {
		if result.Outcome != history.Saved {
			return fmt.Errorf("a write was %s: %s", result.Outcome, result.Reason)
		}
	}
	return err
}

// serves returns nil if a server saves writes that between them need every partition, and gives full replies.
func (r *recording) serves(server string) error {
	const unusedID = 1 << 40
	for _, l := range r.loads {
		url := server + "/v1/collections/" + l.Collection
		if err := deleteAll(url, unusedID, 200); err != nil {
			return err
		}
		for i := 0; i < 10; i++ {
			if fullReply(url, l.Space.Vector(history.Key(rand.Int31())), history.K, false) == nil {
				return errors.New("a search was not full")
			}
		}
	}
	return nil
}

// scatter inserts vectors all over each recorded collection, and returns the partitions that saved some, by collection.
func (r *recording) scatter() map[string][]int {
	saved := map[string][]int{}
	for _, l := range r.loads {
		saved[l.Collection] = l.Insert(500)
	}
	return saved
}

// seekLongVectors has each server save a vector that is thirty times as long as the rest, again and again. Every
// server is then asked a query that is almost at right angles to it, but for which it wins by dot product.
func (r *recording) seekLongVectors(ctx context.Context) {
	if !r.longVectors {
		return
	}
	dot := history.Form{Metric: "dot"}
	name := r.importGaussian(ctx, "long", dot)
	var judged atomic.Int64
	parallel.AtMost(len(r.urls), len(r.urls), func(writer int) {
		for id := uint64(sentinelRows + writer); ctx.Err() == nil; id += uint64(len(r.urls)) {
			time.Sleep(200 * time.Millisecond)
			long, query := gaussian(30), gaussian(1)
			minusProduct, _ := dot.Measure(query[:], long[:])
			minusSquare, _ := dot.Measure(long[:], long[:])
			for j := range query { // its cosine with the vector becomes about 0.1
				query[j] += long[j] * float32(0.1/30-minusProduct/minusSquare)
			}
			url := r.urls[writer] + "/v1/collections/" + name
			if !insist(ctx, func() error { return upsertAll(url, []any{pointOf(id, long[:]...)}) }) {
				return
			}
			parallel.AtMost(len(r.urls), len(r.urls), func(server int) {
				if ids := fullReply(r.urls[server]+"/v1/collections/"+name, query, history.K+len(r.urls), false); ids != nil {
					if judged.Add(1); !ids[api.ID(id)] {
						r.log.Mishap(6, fmt.Sprintf("a full reply of server %d lacked the long vector %d of %s, which had just been saved", server, id, name))
					}
				}
			})
			insist(ctx, func() error { return deleteAll(url, id, 1) })
		}
	})
	r.tell(6, "for a long vector that had just been saved", judged.Load())
}

// takeCensuses deletes all but a few vectors of a new collection, so that its cells merge, and keeps overwriting
// those few. Wherever they are moving, a full reply to a search for more than there are has them all.
func (r *recording) takeCensuses(ctx context.Context) {
	if !r.census {
		return
	}
	const writers, searchers, batch = 2, 3, 900
	var judged, backedUp atomic.Int64
	for ctx.Err() == nil {
		name := r.importGaussian(ctx, "census", r.form)
		for from := uint64(censusIDs); from < sentinelRows && ctx.Err() == nil; from += batch {
			insist(ctx, func() error { return deleteAll(r.anyURL(name), from, batch) })
		}
		round, cancel := context.WithTimeout(ctx, censusFor)
		parallel.AtMost(writers+searchers+1, writers+searchers+1, func(client int) {
			for ; round.Err() == nil; time.Sleep(30 * time.Millisecond) {
				if url, vector := r.anyURL(name), gaussian(1); client < writers {
					_ = upsertAll(url, r.censusOverwrites()) // the id lives either way
				} else if client == writers+searchers {
					if r.backups > 0 && r.backUpCensus(name) {
						backedUp.Add(1)
					}
				} else if ids := fullReply(url, vector, 1000, client == writers); ids != nil {
					if judged.Add(1); len(ids) != censusIDs {
						r.log.Mishap(3, fmt.Sprintf("a full reply from %s had %d ids, of the %d that all lived", url, len(ids), censusIDs))
					}
				}
			}
		})
		cancel()
		r.discard(name)
	}
	if r.tell(3, "for all the vectors of a collection", judged.Load()); r.backups > 0 {
		log.Printf("%d backups of those collections were counted", backedUp.Load())
	}
}

// censusOverwrites returns one point, or with backups so many that some are always between two partitions.
func (r *recording) censusOverwrites() (points []any) {
	for len(points) == 0 || r.backups > 0 && len(points) < censusIDs/10 {
		vector := gaussian(1)
		points = append(points, pointOf(uint64(rand.Intn(censusIDs)), vector[:]...))
	}
	return points
}

func (r *recording) tell(promise int, what string, judged int64) {
	if log.Printf("%d full replies to searches %s", judged, what); judged == 0 {
		r.log.Unstaged(promise, "no search "+what+" was full")
	}
}
