package main

// This file loads the collections of package datasets, and searches them while the faults go on.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"trellis/audit/api"
	"trellis/audit/datasets"
	"trellis/audit/history"
	"trellis/audit/load"
	"trellis/audit/parallel"
)

const (
	probesInFlight = 64
	hostileBurst   = 300
)

func (r *recording) loadSets() error {
	sets, err := datasets.Select(r.data)
	for _, set := range sets {
		log.Printf("loading %d vectors of %s", set.Rows, set.Name)
		if set.Make(r.seed).Upserted {
			err = r.upsertSet(set)
		} else {
			err = r.importSet(set)
		}
		if set.MayRefuse && api.StatusOf(err) == http.StatusBadRequest {
			log.Printf("%s was refused, as it may be: %v", set.Name, err)
			err = nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", set.Name, err)
		} else {
			r.sets = append(r.sets, set)
		}
	}
	return err
}

func (r *recording) importSet(set *datasets.Set) error {
	data := binary.LittleEndian.AppendUint32(make([]byte, 0, 8+4*set.Rows*set.Dim), uint32(set.Rows))
	data = binary.LittleEndian.AppendUint32(data, uint32(set.Dim))
	for row := 0; row < set.Rows; row++ {
		for _, x := range set.Row(row) {
			data = binary.LittleEndian.AppendUint32(data, math.Float32bits(x))
		}
	}
	file := filepath.Join(r.dir, set.Name+".fbin")
	defer os.Remove(file)
	err := os.WriteFile(file, data, 0o644)
	if err == nil {
		_, err = r.binary.Run(time.Hour, append([]string{"import", "--url", r.urls[0], "--collection", set.Collection(), file}, set.Flags()...)...)
	}
	return err
}

func (r *recording) upsertSet(set *datasets.Set) error {
	const batch = 500
	url := r.urls[0] + "/v1/collections/" + set.Collection()
	err := api.Call(http.MethodPut, url, time.Minute, set.Settings(set.Dim), nil)
	for first := 0; first < set.Rows && err == nil; first += batch {
		var points []any
		for id := first; id < first+batch && id < set.Rows; id++ {
			points = append(points, map[string]any{"id": id, "vector": set.Row(id)})
		}
		_ = api.Await(time.Minute, func() error { // err has the last outcome
			if err = upsertAll(url, points); api.StatusOf(err) == http.StatusBadRequest {
				return nil
			}
			return err
		})
	}
	return err
}

// upsertAll returns nil only if every point was saved.
func upsertAll(url string, points []any) error {
	var reply struct{ Results []load.WriteResult }
	if err := api.Call(http.MethodPost, url+"/upsert", time.Minute, map[string]any{"points": points}, &reply); err != nil {
		return err
	}
	if len(reply.Results) != len(points) {
		return fmt.Errorf("%w: %d outcomes for %d items", api.ErrMalformed, len(reply.Results), len(points))
	}
	for _, result := range reply.Results {
		if result.Outcome != history.Saved {
			return fmt.Errorf("id %d ended %s: %s", result.ID, result.Outcome, result.Reason)
		}
	}
	return nil
}

// probe asks every query of every set with every k, in shuffled rounds, until ctx is done.
func (r *recording) probe(ctx context.Context) {
	type question struct {
		set      *datasets.Set
		sort     string
		index, k int
	}
	var questions []question
	for _, set := range r.sets {
		for sort, queries := range set.Queries() {
			for index := range queries {
				for _, k := range set.Ks {
					questions = append(questions, question{set, sort, index, k})
				}
			}
		}
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	inFlight, ticks := make(chan struct{}, probesInFlight), time.NewTicker(time.Second/time.Duration(r.dataRate))
	defer ticks.Stop()
	for len(questions) > 0 {
		for _, i := range rand.Perm(len(questions)) {
			if <-ticks.C; ctx.Err() != nil {
				return
			}
			inFlight <- struct{}{}
			asking.Add(1)
			go func(q question) {
				defer asking.Done()
				op := r.ask(r.urls, q.set, q.set.Queries()[q.sort][q.index], q.k, q.set.Deadline)
				r.log.Add(history.Entry{Probe: &history.Probe{Op: op, Sort: q.sort, Index: q.index}})
				<-inFlight
			}(questions[i])
		}
	}
}

func (r *recording) ask(urls []string, set *datasets.Set, vector []float32, k int, deadline time.Duration) history.Op {
	client := load.Client{Log: r.log, Servers: urls, Collection: set.Collection()}
	op, err := client.SearchFor(vector, history.Query{OtherK: k, Deadline: deadline})
	if err != nil {
		op.Error, op.Malformed = err.Error(), errors.Is(err, api.ErrMalformed)
	}
	return *op
}

// pester sends the costliest query that there is, every two seconds. How that ends is not judged, only
// what it does to the other clients and to the servers.
func (r *recording) pester(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
		r.askCostly(1, time.Second)
	}
}

// askCostly sends it many times at once, all through one server.
func (r *recording) askCostly(times int, deadline time.Duration) {
	one := []string{r.urls[rand.Intn(len(r.urls))]}
	for _, set := range r.sets {
		if set := set; set.Hostile {
			parallel.AtMost(times, times, func(int) { r.ask(one, set, make([]float32, set.Dim), history.K, deadline) })
		}
	}
}

// burstOfCostly sends hundreds with the longest deadline, and gives them a while to take memory.
func (r *recording) burstOfCostly() {
	answered := make(chan struct{})
	go func() {
		r.askCostly(hostileBurst, 10*time.Minute)
		close(answered)
	}()
	select {
	case <-answered:
	case <-time.After(45 * time.Second):
	}
}

// noteEstimates records what each server believes its recall to be.
func (r *recording) noteEstimates() {
	for _, set := range r.sets {
		for server, url := range r.urls {
			var reply struct {
				Recall *float64 `json:"measured_recall"`
			}
			if api.Call(http.MethodGet, url+"/v1/collections/"+set.Collection(), 10*time.Second, nil, &reply) == nil && reply.Recall != nil {
				r.log.Add(history.Entry{Estimate: &history.Estimate{Collection: set.Collection(), Server: server, Recall: *reply.Recall}})
			}
		}
	}
}
