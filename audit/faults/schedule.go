// Package faults harms a local cluster, one fault after another, in an order set by a seed.
package faults

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
	"trellis/audit/history"
)

// recoveryLimit is how long a cluster may take to be whole again before it counts as stuck.
const recoveryLimit = 2 * time.Minute

// NoRecovery begins the error for a cluster that is stuck.
const NoRecovery = "no recovery"

// Injector applies faults to a cluster and records them.
type Injector struct {
	Cluster *cluster.Cluster
	Log     *history.Log
	Seed    int64
	Hold    time.Duration // the longest that a fault stays in force
	Calm    time.Duration // the pause between a recovery and the next fault
	Clients Clients
	count   int64
}

// Clients are the recorded calls that some faults need, beside the usual load.
type Clients struct {
	Heat    func(context.Context)  // makes a hot spot, until the context is done
	Burst   func(ids int) int      // writes many ids at once, and returns how many were saved
	Export  func(url string)       // exports each collection through one server
	Serves  func(url string) error // returns nil if a server saves writes and gives full replies
	Imitate func(url string) error // gives another cluster collections of the same names, with other vectors

	Scatter  func() map[string][]int // inserts vectors everywhere, and returns the partitions that saved some, by collection
	Resolves func(url string) error  // returns nil if a server answers through an alias
}

// RunOnce deals each fault once, in the order given, unless ctx is done or the cluster fails to recover.
func (in *Injector) RunOnce(ctx context.Context, kinds []Kind) error {
	for _, kind := range kinds {
		if time.Sleep(in.Calm); ctx.Err() != nil {
			in.Log.Unstaged(8, kind.Name+": the run ended first")
		} else if _, err := in.Inject(kind, func() { time.Sleep(in.Hold) }); err != nil {
			return err
		}
	}
	time.Sleep(in.Calm)
	return nil
}

// Run deals the faults in shuffled rounds, each once in a round, until ctx is done or the
// cluster fails to recover.
func (in *Injector) Run(ctx context.Context, kinds []Kind) error {
	for random := rand.New(rand.NewSource(in.Seed)); len(kinds) > 0; {
		for _, i := range random.Perm(len(kinds)) {
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(in.Calm):
			}
			hold := in.Hold/8 + time.Duration(random.Int63n(int64(in.Hold)*7/8))
			if _, err := in.Inject(kinds[i], func() { time.Sleep(hold) }); err != nil {
				return err
			}
		}
	}
	<-ctx.Done()
	return nil
}

// Inject strikes, calls hold while the fault is in force, repairs, and waits for recovery.
func (in *Injector) Inject(kind Kind, hold func()) (history.Fault, error) {
	in.count++
	s := &strike{
		Cluster: in.Cluster,
		log:     in.Log,
		random:  rand.New(rand.NewSource(in.Seed<<20 + in.count)),
		wait:    hold,
		clients: in.Clients,
		record:  history.Fault{Name: kind.Name},
	}
	if s.awaitPlacements(func([]cluster.Placement) error { return nil }); s.err != nil {
		return s.record, s.err
	}

	s.record.Began = in.Log.Now()
	kind.apply(s)
	if s.record.Struck == 0 { // a fault that never holds still is one long disturbance
		s.record.Struck, s.record.Lifted = in.Log.Now(), in.Log.Now()
	}
	if errors.Is(s.err, errWedged) { // the repair may end it, and then the run can go on
		in.Log.Mishap(8, fmt.Sprintf("%s: %v", s.record.Name, s.err))
		s.err = nil
	}
	s.repair()
	s.record.Ended = in.Log.Now()
	if s.err == nil {
		s.try(api.Await(recoveryLimit, func() error { return in.recovered(s.record) }))
	}
	s.record.Settled = in.Log.Now()
	in.Log.Add(history.Entry{Fault: &s.record})
	if s.err != nil {
		return s.record, fmt.Errorf("%s from %s: %w", NoRecovery, s.record, s.err)
	}
	log.Printf("%s, whole again %.1f s later", s.record, (s.record.Settled - s.record.Ended).Seconds())
	return s.record, nil
}

// recovered returns nil if the cluster is whole. A server that has died is a finding, and is
// started again so that the run can go on.
func (in *Injector) recovered(after history.Fault) error {
	for _, node := range in.Cluster.Nodes {
		if died := node.Died(); died != nil {
			in.Log.Mishap(8, fmt.Sprintf("%v, after %s", died, after))
			node.Kill()
			time.Sleep(time.Second)
			if err := node.Start(); err != nil {
				return err
			}
		}
	}
	return api.Healthy(in.Cluster.URLs())
}
