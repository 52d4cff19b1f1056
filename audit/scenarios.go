package main

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
	"trellis/audit/faults"
	"trellis/audit/history"
)

// Each scenario prints its own figures. The usual report on the whole record follows them.
var scenarios = map[string]func(*recording, *faults.Injector) error{
	"kill-in-flight":   func(r *recording, in *faults.Injector) error { return inFlight(r, in, "kill") },
	"freeze-in-flight": func(r *recording, in *faults.Injector) error { return inFlight(r, in, "freeze") },
	"zone-down":        zoneDown,
	"majority-down":    majorityDown,
	"overload":         overload,
}

func scenario(_ context.Context, s *settings) error {
	play := scenarios[s.scenario]
	if play == nil {
		return fmt.Errorf("there is no scenario named %q", s.scenario)
	}
	if s.benchRows == "" && (s.scenario == "zone-down" || s.scenario == "overload") {
		return fmt.Errorf("%s needs -bench-rows, and the rated load as -bench-rate", s.scenario)
	}
	if s.scenario == "zone-down" {
		s.cluster.Zones = 3
	}
	return onCluster(s, func(r *recording, in *faults.Injector) error {
		r.under(func() error { return play(r, in) })
		return nil
	})
}

func kind(name string) faults.Kind {
	kinds, _ := faults.Select(name, cluster.Options{})
	return kinds[0]
}

// inFlight sends slow searches through every server, far faster than they can be answered, and
// strikes one server once enough are outstanding.
func inFlight(r *recording, in *faults.Injector, fault string) error {
	const beam, deadline = 512, 30 * time.Second
	want := int64(r.inFlight * len(r.urls))
	var outstanding atomic.Int64
	var done sync.WaitGroup
	ops := make([]*history.Op, 4*want)
	for i := 0; i < len(ops) && outstanding.Load() < want; i++ {
		outstanding.Add(1)
		done.Add(1)
		go func(i int) {
			defer done.Done()
			ops[i] = r.loads[0].Ask(beam, deadline)
			outstanding.Add(-1)
		}(i)
		if i%20 == 0 { // spares the servers' queues of connections
			time.Sleep(time.Millisecond)
		}
	}
	time.Sleep(200 * time.Millisecond) // for the last requests to arrive
	record, err := in.Inject(kind(fault), func() { time.Sleep(deadline / 2) })
	done.Wait()

	var viaVictim, viaOthers tally
	for _, op := range ops {
		if op != nil && op.Done > record.Began {
			if op.Server == record.Servers[0] {
				viaVictim.add(op)
			} else {
				viaOthers.add(op)
			}
		}
	}
	fmt.Printf("Searches in flight at the %s (beam %d, deadline %v):\n", record, beam, deadline)
	fmt.Printf("  coordinated by that server: %s\n  coordinated by the others:  %s\n", viaVictim, viaOthers)
	fmt.Printf("  Target: %d on each server, none late, and 99%% of the others' full.\n", r.inFlight)
	if viaVictim.all < r.inFlight {
		r.log.Unstaged(13, fmt.Sprintf("the server had %d searches in flight, and not %d; more -memory admits more", viaVictim.all, r.inFlight))
	}
	if viaOthers.late > 0 || 100*viaOthers.full < 99*viaOthers.all {
		r.log.Miss(13, fmt.Sprint("searches in flight through the other servers: ", viaOthers))
	}
	return err
}

type tally struct {
	all, full, partial, late int
	errors                   map[string]int
}

func (t *tally) add(op *history.Op) {
	t.all++
	if op.Late() {
		t.late++
	}
	switch {
	case op.Full():
		t.full++
	case op.Error == "":
		t.partial++
	default:
		if t.errors == nil {
			t.errors = map[string]int{}
		}
		t.errors[fmt.Sprintf("%.4s", op.Error)]++ // a status, or "Post" for a broken connection
	}
}

func (t tally) String() string {
	return fmt.Sprintf("%d, of which %d full (%.2f%%), %d partial, %d late; errors %v",
		t.all, t.full, 100*float64(t.full)/float64(t.all), t.partial, t.late, t.errors)
}

// zoneDown holds 60% of the rated load while one replica of every partition is down.
func zoneDown(r *recording, in *faults.Injector) error {
	var jobErr error
	_, err := in.Inject(faults.KillZone, func() {
		// The job's warm-up, which it does not measure, is the grace period.
		var job *mainJob
		if job, jobErr = r.mainJob(r.urls[1], r.benchRate*6/10); jobErr == nil {
			fmt.Println("  Target: recall 0.95 and p99 under 15 ms in every window.")
			job.printWindows()
			for _, w := range job.Windows {
				if w.Recall.Mean < 0.95 || w.P99 >= 15 {
					r.log.Miss(7, fmt.Sprintf("from %.0f s the main job had recall %.4f, and p99 %.1f ms", w.From, w.Recall.Mean, w.P99))
				}
			}
		}
	})
	if err != nil {
		return err
	}
	return jobErr
}

// majorityDown kills two replicas of a partition. Its figures are those of promises 8 and 9.
func majorityDown(r *recording, in *faults.Injector) error {
	time.Sleep(r.calm)
	record, err := in.Inject(kind("kill-majority"), func() { time.Sleep(r.duration) })
	fmt.Printf("The %s left partitions %v without a majority.\n", record, record.Lost)
	if len(record.Lost) == 0 {
		r.log.Unstaged(9, "no partition was known to have lost its majority")
	}
	time.Sleep(r.calm)
	return err
}

// overload sends twice the rated load.
func overload(r *recording, _ *faults.Injector) error {
	job, err := r.mainJob(r.urls[0], 2*r.benchRate)
	if err != nil {
		return err
	}
	fmt.Printf("  Full replies: %.0f%% of the rated load. Target: 80%%.\n", 100*job.Searches.FullRate/float64(r.benchRate))
	if job.Searches.FullRate < 0.8*float64(r.benchRate) {
		r.log.Miss(6, fmt.Sprintf("in overload only %.0f searches a second were full", job.Searches.FullRate))
	}
	for _, server := range job.Servers.Each {
		fmt.Printf("  Server %d peaked at %d MiB of %d.\n", server.ID, server.Peak>>20, server.Budget>>20)
	}
	job.printWindows()
	return api.Await(time.Minute, func() error { return api.Healthy(r.urls) })
}

// mainJob is part of the report of `trellis bench run`.
type mainJob struct {
	Searches struct {
		Sent, Partial, Errors int
		FullRate              float64 `json:"full_per_s"`
	}
	Servers struct {
		Each []struct {
			ID     int
			Peak   int64 `json:"peak_rss_bytes"`
			Budget int64 `json:"memory_budget_bytes"`
		}
	}
	Windows []window
}

func (r *recording) mainJob(url string, rate int) (*mainJob, error) {
	out, err := r.bench(url, "run", "--rate", fmt.Sprint(rate), "--seconds", fmt.Sprint(int(r.duration.Seconds())), "--json")
	if err != nil {
		return nil, err
	}
	job := &mainJob{}
	if err := json.Unmarshal(out, job); err != nil {
		return nil, err
	}
	s := job.Searches
	fmt.Printf("The main job at %d searches/s: %d sent, %d partial, %d errors, %.0f full a second.\n", rate, s.Sent, s.Partial, s.Errors, s.FullRate)
	if meant := float64(rate) * r.duration.Truncate(time.Second).Seconds(); float64(s.Sent) < 0.95*meant {
		r.log.Unstaged(7, fmt.Sprintf("the main job sent %d searches, and not %.0f", s.Sent, meant))
	}
	return job, nil
}

func (job *mainJob) printWindows() {
	for _, w := range job.Windows {
		fmt.Printf("  From %3.0f s: recall %.4f, p99 %.1f ms\n", w.From, w.Recall.Mean, w.P99)
	}
}
