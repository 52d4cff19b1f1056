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

// restartInDrain drains as many of a partition's servers as can be spared, and restarts each of them while
// copies are too slow to end. The others must serve before the drains go on.
func restartInDrain(s *strike) {
	s.victims(s.Nodes...)
	leaving := s.spared(s.anyPartition())
	staying := s.others(leaving...)
	s.restartInTurn(staying, "--rebuild-rate", "1KiB")
	for _, node := range leaving {
		s.beginDrain(node, staying[0])
	}
	s.pause(2000)
	s.restartInTurn(leaving)
	time.Sleep(statusDelay)
	s.awaitService(leaving...)
	wedge := s.err
	s.err = nil // so that the drains are seen through
	s.restartInTurn(staying)
	for _, node := range leaving {
		s.try(api.Await(recoveryLimit, func() error {
			if !node.Exited() {
				return fmt.Errorf("server %d is still being drained", node.Index)
			}
			return nil
		}))
	}
	for _, node := range leaving {
		s.discard(node)
		s.try(node.Start())
	}
	for _, node := range leaving {
		s.awaitReplica(node)
	}
	s.awaitLastMove()
	s.try(wedge)
}

// spared returns those of some servers without which three servers are left, and every zone.
func (s *strike) spared(candidates nodes) (spared nodes) {
	for _, node := range candidates {
		isLastOfZone := s.Zones > 0 && count(s.zone(node.Zone()), s.others(spared...)...) == 1
		if len(s.Nodes)-len(spared) > 3 && !isLastOfZone {
			spared = append(spared, node)
		}
	}
	if spared == nil {
		s.unstaged(history.PlannedPromise, "no server could be drained")
	}
	return spared
}

// restartInTurn is a rolling restart of some servers, with these flags. One that has been drained stays out.
func (s *strike) restartInTurn(servers nodes, flags ...string) {
	for _, node := range servers {
		if node.Leaving {
			_ = node.Terminate() // it may have exited, or be about to
		} else {
			s.terminate(node)
		}
		node.Flags = flags
		s.try(node.Start())
		s.try(api.Await(recoveryLimit, func() error {
			if node.Leaving && node.Exited() {
				return nil
			}
			return api.Ready(node.URL())
		}))
	}
}

// remove drains a server, calls meanwhile once that has begun, and empties the server's disk.
func (s *strike) remove(node *cluster.Node, meanwhile func()) {
	s.drainFully(node, meanwhile)
	s.discard(node)
}

// drainFully drains a server, calls meanwhile once that has begun, and waits until it is removed.
func (s *strike) drainFully(node *cluster.Node, meanwhile func()) {
	via := s.others(node)[0]
	id := s.beginDrain(node, via)
	meanwhile()
	s.try(api.Await(recoveryLimit, func() error {
		removed, err := api.Drain(via.URL(), id)
		if err == nil && !removed {
			return fmt.Errorf("server %d is still being drained", node.Index)
		}
		return err
	}))
}

// beginDrain returns the number by which the cluster knows the server.
func (s *strike) beginDrain(node, via *cluster.Node) (id int) {
	node.Leaving = true
	s.try(api.Await(recoveryLimit, func() (err error) {
		if id, err = node.ID(via.URL()); err == nil {
			_, err = api.Drain(via.URL(), id)
		}
		return err
	}))
	return id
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
	s.awaitReplica(node)
	meanwhile()
	s.awaitLastMove()
}

func (s *strike) awaitReplica(node *cluster.Node) {
	s.awaitPlacements(func(placements []cluster.Placement) error {
		if replicasOn(node, placements) > 0 {
			return nil
		}
		return fmt.Errorf("server %d has been given no replica", node.Index)
	})
}

func (s *strike) awaitLastMove() {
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
