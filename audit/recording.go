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
	"trellis/audit/cluster"
	"trellis/audit/datasets"
	"trellis/audit/history"
	"trellis/audit/lifecycle"
	"trellis/audit/load"
)

// recording is a run against some servers: its collections, its clients and its history.
type recording struct {
	*settings
	urls         []string
	log          *history.Log
	loads        []*load.Load // of the imported collection, and of the one created empty
	sets         []*datasets.Set
	nodes        []*cluster.Node                     // of a local cluster
	stuck        bool                                // the cluster has failed to recover, which is a breach already
	placements   func() ([]cluster.Placement, error) // of a local cluster
	exportsMu    sync.Mutex
	exports      []export
	transients   *lifecycle.Clients
	stopWatching func()
	readOnlyKey  string // of a secured local cluster
}

// begin makes the collections and starts the history.
func begin(s *settings, urls []string) (*recording, error) {
	r := &recording{settings: s, urls: urls}
	space := history.NewSpace(s.seed)
	space.Form = s.form
	collections := []history.Collection{{Name: r.name("imported"), Rows: s.rows}, {Name: r.name("empty")}}

	log.Printf("importing %d vectors", s.rows)
	file := filepath.Join(s.dir, "rows.fbin")
	if err := load.WriteRows(file, s.rows, history.Dim, func(row uint64) history.Vector { return space.Vector(history.Key(row)) }); err != nil {
		return nil, err
	}
	defer os.Remove(file)
	if _, err := s.binary.Run(time.Hour, append([]string{"import", "--url", urls[0], "--collection", collections[0].Name, file}, s.form.Flags()...)...); err != nil {
		return nil, err
	}
	if err := api.Call("PUT", urls[0]+"/v1/collections/"+collections[1].Name, time.Minute, s.form.Settings(history.Dim), nil); err != nil {
		return nil, err
	}
	if err := r.loadBench(); err != nil {
		return nil, err
	}
	if err := r.loadSets(); err != nil {
		return nil, err
	}
	if err := r.loadAliases(collections[0].Name); err != nil {
		return nil, err
	}
	if s.requireWitness {
		if err := api.Call("PUT", urls[0]+"/v1/cluster/settings", time.Minute, map[string]bool{"require_witness": true}, nil); err != nil {
			return nil, err
		}
	}
	if err := api.Await(time.Minute, func() error { return api.Healthy(urls) }); err != nil {
		return nil, err
	}

	s.meet("loaded")

	var err error
	if r.log, err = history.Begin(s.historyFile(), history.Setup{Seed: s.seed, Form: s.form, Servers: urls, Collections: collections}); err != nil {
		return nil, err
	}
	r.stopWatching = r.watchHost()
	for _, c := range collections {
		l := load.New(load.Client{Log: r.log, Space: space, Servers: urls, Collection: c.Name}, c.Rows)
		l.OtherKs = s.otherKs
		if err := l.GetAll(); err != nil {
			return nil, err
		}
		r.loads = append(r.loads, l)
	}
	r.transients = &lifecycle.Clients{Log: r.log, Space: history.NewSpace(s.seed), Servers: urls, Binary: s.binary, Dir: s.dir, Prefix: r.name(history.TransientRole)}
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
	for _, work := range append(others, r.watchLayout, r.probe, r.pester, r.sendOddBatches, r.seekLongVectors, r.takeCensuses, r.writePayloads, r.searchWithFilters, r.loads[1].KeepCounting,
		r.switchAliases, r.searchExactly, r.importTogether, r.checkBesideWrites, r.raceWriters, r.goToReady,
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
		r.stuck = true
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
				if strings.Contains(p.Collection, history.ProbeRole) {
					layout.Probes = append(layout.Probes, p.ID)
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
	if err := api.Await(r.patience()/5, func() error { return api.Healthy(r.urls) }); err != nil {
		r.log.Mishap(8, "the cluster did not become whole: "+err.Error())
		r.stuck = true
	}
	r.noteEstimates()
	r.transients.Finish()
	for _, l := range r.loads {
		r.auditAndMend(l) // first, since it waits for writes that are still under way
		if r.stuck {
			l.Patience = r.patience()
		}
		if err := l.ReadBack(); err != nil {
			r.log.Mishap(1, "the read-back failed: "+err.Error())
		}
	}
	if r.benchRows != "" {
		r.log.Add(history.Entry{Audit: r.audit(r.name("bench"))})
	}
	r.readExports()
	r.restoreBackups()
	if !r.timely { // it is slow, and only memory is judged
		r.burstOfCostly()
	}
	if r.losePartition && !r.stuck {
		if err := r.rescue(); err != nil {
			r.log.Mishap(history.RevivalPromise, "with no replica left: "+err.Error())
		}
	}
	if bare := api.BareLargeIDs.Load(); bare > 0 && r.cluster.OldBinary == "" {
		r.log.Mishap(history.LimitsPromise, fmt.Sprintf("replies gave %d ids of 2^53 or more as numbers, which many parsers round", bare))
	}
	r.noteUsage()
	r.stopWatching()
	return r.log.Close()
}

// patience is how long a command may take. A cluster that is stuck is not waited for again and again.
func (r *recording) patience() time.Duration {
	if r.stuck {
		return 15 * time.Second
	}
	return 10 * time.Minute
}

// auditAndMend records what `trellis check` says. After a revival that may find damage, or a read-only
// collection, which the guide mends by an export and an import.
// So those must work, and are checked as any others are.
func (r *recording) auditAndMend(l *load.Load) {
	audit := r.audit(l.Collection)
	if r.revives() {
		err := r.export(l, strings.Join(r.urls, ","))
		if err != nil {
			r.log.Mishap(history.RevivalPromise, fmt.Sprintf("%s could not be exported after the revival: %v", l.Collection, err))
		}
		audit.Repaired = err == nil && audit.Error != "" && (audit.Live > 0 || strings.Contains(audit.Error, "read-only"))
	}
	r.log.Add(history.Entry{Audit: audit})
}

func (r *recording) revives() bool { return strings.Contains(r.faults, "revive") }

func (r *recording) audit(collection string) *history.Audit {
	audit := history.Audit{Collection: collection}
	out, err := r.binary.Run(r.patience(), "check", "--url", strings.Join(r.urls, ","), "--collection", collection, "--json")
	if parseErr := json.Unmarshal(out, &audit); err == nil {
		err = parseErr
	}
	if err != nil {
		audit.Error = fmt.Sprint(err, " ", strings.Join(strings.Fields(string(out)), " "))
	}
	return &audit
}
