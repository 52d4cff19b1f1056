package faults

// The faults here leave a server half working, or are in force at the same time as others.

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"trellis/audit/cluster"
	"trellis/audit/history"
)

const (
	lossPercent = 15

	// So many overwrites of the filler are more log than a server of up to 256 MiB may keep.
	fillerWrites   = 60_000
	fillerPatience = 6 * time.Minute
)

func (s *strike) lose(percent int, some, rest nodes) {
	s.Network.Lose(some, rest, percent)
	s.Network.Lose(rest, some, percent)
}

func lossyServer(s *strike) {
	node := s.anyServer()
	s.lose(lossPercent, nodes{node}, s.others(node))
	s.hold()
}

// lossyLink harms the link between a leader and a follower. Every majority stays live.
func lossyLink(s *strike) {
	pair := s.victims(s.anyPartition()[:2]...)
	s.record.Severe = false
	s.lose(lossPercent, pair[:1], pair[1:])
	s.hold()
}

func lossyZone(s *strike) {
	zone := s.victims(s.zone(s.random.Intn(s.Zones))...)
	s.record.Severe = false
	s.lose(lossPercent, zone, s.others(zone...))
	s.hold()
}

func (s *strike) zone(number int) (members nodes) {
	for _, node := range s.Nodes {
		if node.Zone() == number {
			members = append(members, node)
		}
	}
	return members
}

// pausing stops a server again and again, each time for a little less than a lease.
func pausing(s *strike) {
	node := s.anyServer()
	s.holdWhile(func(ctx context.Context) {
		for ctx.Err() == nil {
			node.Signal(syscall.SIGSTOP)
			time.Sleep(850 * time.Millisecond)
			node.Signal(syscall.SIGCONT)
			select {
			case <-ctx.Done():
			case <-time.After(2150 * time.Millisecond):
			}
		}
	})
}

// holdWhile is hold, with some work going on beside it.
func (s *strike) holdWhile(work func(context.Context)) {
	stop := inBackground(work)
	s.hold()
	stop()
}

// inBackground starts some work, and returns what ends it and waits for that.
func inBackground(work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		work(ctx)
	}()
	return func() {
		cancel()
		<-ended
	}
}

func hungDisk(s *strike) {
	s.try(s.anyServer().Disk.Hang())
	s.hold()
}

func deadAndHung(s *strike) {
	pair := s.anyMajority()
	s.kill(pair[0])
	s.try(pair[1].Disk.Hang())
	s.hold()
}

// hungAndLossy has a server fall far behind under heavy writes, so that much is sent when it recovers.
func hungAndLossy(s *strike) {
	node := s.anyServer()
	f := s.newFiller(s.others(node)[0], fillerDim)
	defer f.drop()
	defer inBackground(func(ctx context.Context) { f.fill(ctx, fillerWrites) })()
	defer inBackground(s.keepBursting)()
	s.try(node.Disk.Hang())
	s.during(func() {
		time.Sleep(5 * time.Second)
		s.lose(2*lossPercent, nodes{node}, s.others(node))
		time.Sleep(6 * time.Second)
	})
	s.repair()
	time.Sleep(3 * time.Second)
}

// keepBursting adds up to 500 recorded inserts a second, until ctx is done.
func (s *strike) keepBursting(ctx context.Context) {
	for ctx.Err() == nil {
		s.clients.Burst(100)
		time.Sleep(200 * time.Millisecond)
	}
}

// overlap does a different harm to each of a partition's three servers, one soon after another, and
// restarts one of them while the others still suffer. At most one loses its disk.
func overlap(s *strike) {
	harms := []func(*cluster.Node){
		func(n *cluster.Node) { s.kill(n) },
		func(n *cluster.Node) { n.Signal(syscall.SIGSTOP) },
		func(n *cluster.Node) { s.isolate(n) },
		func(n *cluster.Node) { s.Network.Cut(nodes{n}, s.others(n)) },
		func(n *cluster.Node) {
			s.backUp(n)
			s.pause(3000)
			s.kill(n)
			s.try([]func() error{n.Disk.Wipe, n.Disk.Restore, n.Disk.RollBack}[s.random.Intn(3)]())
			s.try(n.Start())
		},
	}
	if s.OwnNetwork {
		harms = append(harms, func(n *cluster.Node) { s.lose(10+s.random.Intn(30), nodes{n}, s.others(n)) })
	}
	if s.OwnDisks {
		harms = append(harms, func(n *cluster.Node) { s.try(n.Disk.Hang()) })
	}
	replicas, chosen := s.anyPartition(), s.random.Perm(len(harms))
	s.victims(s.Nodes...)
	for i, at := range s.random.Perm(len(replicas)) {
		harms[chosen[i]](replicas[at])
		s.pause(2500)
	}
	s.hold()
	restarted := replicas[s.random.Intn(len(replicas))]
	s.try(restarted.Disk.Resume())
	s.kill(restarted)
	s.try(restarted.Start())
	s.hold()
}

// longMajorityLoss takes a partition's majority away in the middle of writes, for as long as it takes
// to write far more than a log should hold to another partition of its leader. That is then restarted.
func longMajorityLoss(s *strike) {
	var f *filler
	var survivor *cluster.Node
	var down nodes
	for tries := 0; tries < 5 && survivor == nil && s.err == nil; tries++ {
		f = s.newFiller(s.Nodes[0], fillerDim)
		defer f.drop()
		for _, p := range lasting(s.placements) {
			if count(f.replicas, p.Leader) == 1 && count(f.replicas, p.Nodes[1:]...) == 0 {
				survivor, down = p.Leader, p.Nodes[1:]
			}
		}
	}
	if survivor == nil {
		s.unstaged(history.BudgetPromise, "no leader shared a filler with two other servers")
		return
	}
	f.via = survivor
	s.record.Began = s.log.Now()
	signal(syscall.SIGSTOP, s.victims(down...)...)
	s.clients.Burst(200)
	s.kill(down...)
	s.wait = func() {
		ctx, cancel := context.WithTimeout(context.Background(), fillerPatience)
		defer cancel()
		if saved := f.fill(ctx, fillerWrites); saved < fillerWrites {
			s.unstaged(history.BudgetPromise, fmt.Sprintf("only %d of %d writes were saved meanwhile", saved, fillerWrites))
		}
	}
	s.hold(down...)
	s.kill(s.victims(survivor)...)
	s.try(survivor.Start())
	time.Sleep(5 * time.Second)
}

// killEachZone holds that the loss of any one zone leaves the metadata its majority.
func killEachZone(s *strike) {
	time.Sleep(10 * time.Second) // for the voters of a new cluster to spread
	for number := 0; number < s.Zones && s.err == nil; number++ {
		s.nextRecord()
		zone := s.victims(s.zone(number)...)
		s.kill(zone...)
		s.during(func() {
			s.wait()
			if !s.canCreate(s.others(zone...)[0]) {
				s.log.Mishap(history.ZonePromise, fmt.Sprintf("no collection could be created while zone %d alone was down", number))
			}
		})
		s.repair()
		s.awaitWhole()
	}
}

// twoHungDisks leaves a partition with three servers that run, and one disk that works.
func twoHungDisks(s *strike) {
	for _, node := range s.anyMajority() {
		s.try(node.Disk.Hang())
	}
	s.hold()
}

// lossAndRestart restarts all other servers while a partition has no majority.
func lossAndRestart(s *strike) {
	down := s.anyMajority()
	s.kill(down...)
	s.clients.Burst(150)
	time.Sleep(2 * dropWithin)
	s.kill(s.victims(s.others(down...)...)...)
	for _, node := range s.others(down...) {
		s.try(node.Start())
	}
	s.hold(down...)
}
