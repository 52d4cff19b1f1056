package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/lifecycle"
	"trellis/audit/load"
)

// recording is a run against some servers: its collections, its clients and its history.
type recording struct {
	*settings
	urls        []string
	log         *history.Log
	loads       []*load.Load // of the imported collection, and of the one created empty
	exports     []export
	transients  *lifecycle.Clients
	readOnlyKey string // of a secured local cluster
}

// begin makes the collections and starts the history.
func begin(s *settings, urls []string) (*recording, error) {
	r := &recording{settings: s, urls: urls}
	space := history.NewSpace(s.seed)
	collections := []history.Collection{{Name: r.name("imported"), Rows: s.rows}, {Name: r.name("empty")}}

	log.Printf("importing %d vectors", s.rows)
	file := filepath.Join(s.dir, "rows.fbin")
	if err := load.WriteRows(file, s.rows, history.Dim, func(row uint64) history.Vector { return space.Vector(history.Key(row)) }); err != nil {
		return nil, err
	}
	defer os.Remove(file)
	if _, err := s.binary.Run(time.Hour, "import", "--url", urls[0], "--collection", collections[0].Name, file); err != nil {
		return nil, err
	}
	if err := api.Call("PUT", urls[0]+"/v1/collections/"+collections[1].Name, time.Minute, map[string]int{"dim": history.Dim}, nil); err != nil {
		return nil, err
	}
	if err := r.loadBench(); err != nil {
		return nil, err
	}
	if err := api.Await(time.Minute, func() error { return api.Healthy(urls) }); err != nil {
		return nil, err
	}

	var err error
	if r.log, err = history.Begin(s.historyFile(), history.Setup{Seed: s.seed, Servers: urls, Collections: collections}); err != nil {
		return nil, err
	}
	for _, c := range collections {
		l := load.New(load.Client{Log: r.log, Space: space, Servers: urls, Collection: c.Name}, c.Rows)
		if err := l.GetAll(); err != nil {
			return nil, err
		}
		r.loads = append(r.loads, l)
	}
	r.transients = &lifecycle.Clients{Log: r.log, Space: space, Servers: urls, Binary: s.binary, Dir: s.dir, Prefix: r.name(history.TransientRole)}
	return r, nil
}

func (r *recording) name(role string) string { return fmt.Sprintf("audit-%d-%s", r.seed, role) }

// under keeps the clients, and any other work, going while during runs. An error from during is a
// failure to recover.
func (r *recording) under(during func() error, others ...func(context.Context)) {
	log.Print("recording")
	ctx, stop := context.WithCancel(context.Background())
	if r.readOnlyKey != "" {
		others = append(others, func(ctx context.Context) { r.loads[0].Intrude(ctx, r.readOnlyKey) })
	}
	var workers sync.WaitGroup
	for _, work := range append(others, r.watchLayout, r.loads[1].KeepCounting,
		func(ctx context.Context) { r.loads[0].Run(ctx, 0.8*r.rate) },
		func(ctx context.Context) { r.loads[0].Chase(ctx, r.chases) },
		func(ctx context.Context) { r.loads[0].DeleteAndList(ctx, r.listings) },
		func(ctx context.Context) { r.transients.Run(ctx, r.names) },
		func(ctx context.Context) { r.loads[1].Run(ctx, 0.2*r.rate) },
		func(ctx context.Context) { r.loads[1].Grow(ctx, r.growth) },
	) {
		workers.Add(1)
		go func(work func(context.Context)) {
			defer workers.Done()
			work(ctx)
		}(work)
	}
	if err := during(); err != nil {
		log.Print(err)
		r.log.Mishap(8, err.Error())
	}
	stop()
	workers.Wait()
}

// watchLayout asks each server in turn where the replicas are, and records every change.
func (r *recording) watchLayout(ctx context.Context) {
	var last history.Layout
	for turn := 0; ctx.Err() == nil; turn++ {
		if status, err := api.GetStatus(r.urls[turn%len(r.urls)]); err == nil {
			layout := history.Layout{At: last.At, Replicas: map[int][]string{}, Zones: map[string]string{}}
			for _, server := range status.Servers {
				if server.Zone != "" {
					layout.Zones[server.URL] = server.Zone
				}
			}
			for _, p := range status.Partitions {
				if !history.IsTransient(p.Collection) { // so that the sum of reassignments never falls
					layout.ReadReplicas, layout.Reassignments = layout.ReadReplicas+len(p.ReadReplicas), layout.Reassignments+p.Reassignments
				}
				for _, id := range p.Replicas {
					layout.Replicas[p.ID] = append(layout.Replicas[p.ID], status.URL(id))
				}
			}
			if !reflect.DeepEqual(layout, last) {
				layout.At = r.log.Now()
				r.log.Add(history.Entry{Layout: &layout})
			}
			last = layout
		}
		if len(last.Zones) > 0 { // one step of a move may be brief
			time.Sleep(100 * time.Millisecond)
		} else {
			time.Sleep(500 * time.Millisecond)
		}
	}
}

// finish audits each graph, reads everything back, and closes the history.
func (r *recording) finish() error {
	log.Print("reading back")
	if err := api.Await(2*time.Minute, func() error { return api.Healthy(r.urls) }); err != nil {
		r.log.Mishap(8, "the cluster did not become whole: "+err.Error())
	}
	r.transients.Finish()
	for _, l := range r.loads {
		r.audit(l.Collection) // first, since it waits for writes that are still under way
		if err := l.ReadBack(); err != nil {
			r.log.Mishap(1, "the read-back failed: "+err.Error())
		}
	}
	if r.benchRows != "" {
		r.audit(r.name("bench"))
	}
	r.readExports()
	r.restoreBackups()
	return r.log.Close()
}

func (r *recording) audit(collection string) {
	audit := history.Audit{Collection: collection}
	out, err := r.binary.Run(10*time.Minute, "check", "--url", strings.Join(r.urls, ","), "--collection", collection, "--json")
	if parseErr := json.Unmarshal(out, &audit); err == nil {
		err = parseErr
	}
	if err != nil {
		audit.Error = fmt.Sprint(err, " ", strings.Join(strings.Fields(string(out)), " "))
	}
	r.log.Add(history.Entry{Audit: &audit})
}
