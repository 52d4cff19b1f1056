package faults

// The faults here are changes that an operator or the traffic makes, and harm done in their midst.

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"syscall"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
	"trellis/audit/history"
)

const (
	// Replicas begin to move three seconds after a server joins, so a longer lull means the end.
	movesLull = 5 * time.Second

	// Read replicas come only to servers that are near saturation, which a large host may never be.
	readReplicaPatience = time.Minute

	// A removed server should stop "at once". This allows for a slow start on a busy host.
	exitPatience = 30 * time.Second
)

// rollingRestart stops and starts each server in turn, as docs/operations.md says to.
func rollingRestart(s *strike) {
	for i, node := range s.Nodes {
		if i > 0 {
			s.nextRecord()
		}
		s.record.Planned = true
		s.victims(node)
		s.during(func() {
			s.terminate(node)
			s.try(node.Start())
			s.try(api.Await(recoveryLimit, func() error { return api.Ready(node.URL()) }))
		})
	}
}

// drain removes a server, and has it join again as a new one.
func drain(s *strike) {
	s.record.Planned = true
	node := s.anyServer()
	s.during(func() {
		s.remove(node, func() {})
		s.join(node, func() {})
	})
}

// replace is drain, of a server that is dead.
func replace(s *strike) {
	node := s.anyServer()
	s.kill(node)
	s.during(func() {
		s.remove(node, func() {})
		s.join(node, func() {})
	})
}

// drainInStorm has a storm rage while replicas move off a server, and another while they move back.
func drainInStorm(s *strike) {
	node := s.victims(s.Nodes...)[s.random.Intn(len(s.Nodes))]
	rage := func() {
		s.pause(1000)
		s.rage(12)
		s.repair()
	}
	s.remove(node, rage)
	s.join(node, rage)
}

// restartDrained drains a server that is dead, and then starts it on its disk, which says nothing of
// that. At first it is cut off with its clients. Once it can reach the others it must exit.
func restartDrained(s *strike) {
	node := s.anyServer()
	s.kill(node)
	s.during(func() {
		s.drainFully(node, s.wait)
		s.isolate(node)
		s.try(node.Start())
		s.wait()
		s.Network.Heal()
		for starts := 0; starts < 3 && s.err == nil; starts++ {
			s.try(node.Start())
			if err := api.Await(exitPatience, func() error {
				if !node.Exited() {
					return fmt.Errorf("server %d was drained, and still ran %v after it could have learned so", node.Index, exitPatience)
				}
				return nil
			}); err != nil {
				s.log.Mishap(history.PlannedPromise, err.Error())
			}
			node.Kill()
		}
		s.discard(node)
		s.join(node, func() {})
	})
}

// remove drains a server, calls meanwhile once that has begun, and empties the server's disk.
func (s *strike) remove(node *cluster.Node, meanwhile func()) {
	s.drainFully(node, meanwhile)
	s.discard(node)
}

// drainFully drains a server, calls meanwhile once that has begun, and waits until it is removed.
func (s *strike) drainFully(node *cluster.Node, meanwhile func()) {
	via := s.others(node)[0].URL()
	var id int
	node.Leaving = true
	s.try(api.Await(recoveryLimit, func() (err error) {
		if id, err = node.ID(via); err == nil {
			_, err = api.Drain(via, id)
		}
		return err
	}))
	meanwhile()
	s.try(api.Await(recoveryLimit, func() error {
		removed, err := api.Drain(via, id)
		if err == nil && !removed {
			return fmt.Errorf("server %d is still being drained", node.Index)
		}
		return err
	}))
}

// discard ends a server that has been drained, and empties its disk.
func (s *strike) discard(node *cluster.Node) {
	node.Kill()
	node.Leaving = false
	if s.err == nil {
		s.try(node.Disk.Wipe())
	}
}

// join starts a new server, calls meanwhile once it has a replica, and waits for the last move.
func (s *strike) join(node *cluster.Node, meanwhile func()) {
	if s.try(node.Start()); s.err != nil {
		return
	}
	s.awaitPlacements(func(placements []cluster.Placement) error {
		if replicasOn(node, placements) > 0 {
			return nil
		}
		return fmt.Errorf("server %d has been given no replica", node.Index)
	})
	meanwhile()
	var last map[int]int
	var since time.Time
	s.awaitPlacements(func(placements []cluster.Placement) error {
		if now := holders(lasting(placements)); !reflect.DeepEqual(now, last) {
			last, since = now, time.Now()
		}
		if time.Since(since) < movesLull {
			return errors.New("replicas are still moving")
		}
		return nil
	})
}

// lasting leaves out the partitions of collections that come and go.
func lasting(placements []cluster.Placement) (kept []cluster.Placement) {
	for _, p := range placements {
		if !p.Transient {
			kept = append(kept, p)
		}
	}
	return kept
}

// hotSpot crowds one region with searches and writes until it is given a read replica. That read replica is
// then cut off together with its clients, or paused, or left without its partition's voters.
func hotSpot(s *strike) {
	s.victims(s.Nodes...)
	ctx, cool := context.WithCancel(context.Background())
	cooled := make(chan struct{})
	go func() {
		s.clients.Heat(ctx)
		close(cooled)
	}()
	defer func() {
		cool()
		<-cooled
	}()

	var hot cluster.Placement
	if api.Await(readReplicaPatience, func() error {
		s.placements, _ = s.Placements()
		for _, hot = range s.placements {
			if len(hot.ReadReplicas) > 0 {
				return nil
			}
		}
		return errors.New("no read replica")
	}) != nil {
		s.record.Name += " (no read replica came)"
		return
	}
	s.wait()
	switch s.random.Intn(3) {
	case 0:
		s.isolate(hot.ReadReplicas[0])
		s.hold()
	case 1:
		signal(syscall.SIGSTOP, hot.ReadReplicas[0])
		s.hold()
	default:
		s.kill(hot.Nodes[:2]...)
		s.hold(hot.Nodes[:2]...)
	}
	s.repair()
	s.wait()
}

// clockJump sets one server's date hours ahead, or behind.
func clockJump(s *strike) {
	s.record.Planned = true
	node := s.anyServer()
	s.try(node.SetDate(time.Duration(s.random.Intn(49)-24)*time.Hour + time.Minute))
	s.hold()
	s.try(node.SetDate(0))
}

// clockBack cuts a leader off and sets its date back, which would stretch a lease kept by the date.
func clockBack(s *strike) {
	leader := s.victims(s.anyPartition()[0])[0]
	s.try(leader.SetDate(-time.Hour))
	s.isolate(leader)
	s.hold()
	s.try(leader.SetDate(0))
}
