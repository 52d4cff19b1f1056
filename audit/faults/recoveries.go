package faults

// The faults here are those after which a server must distrust its own disk, or an operator must act.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
	"trellis/audit/history"
)

const (
	// How far behind a replica that is up may be.
	replicaLag = 2 * time.Second

	// These outlast any time for which a build has waited for witnesses: 0.8 s, or 30 s if most of the
	// cluster was silent.
	briefAbsence, longAbsence = 8 * time.Second, 40 * time.Second
)

// saveWithout has writes saved while a server is down, and so by only two replicas of its partitions.
func (s *strike) saveWithout(promise int) {
	time.Sleep(2 * time.Second)
	saved := 0
	if api.Await(20*time.Second, func() error {
		if saved += s.clients.Burst(150); saved < 300 {
			return errors.New("too few")
		}
		return nil
	}) != nil {
		s.unstaged(promise, fmt.Sprintf("only %d writes were saved while one server was down", saved))
	}
}

func rolledBackAlone(s *strike) { withoutWitness(s, (*cluster.Disk).RollBack) }
func oldAlone(s *strike)        { withoutWitness(s, (*cluster.Disk).Restore) }

// withoutWitness is unwitnessed, with writes that are sure to be at stake, and with the witnesses away
// for longer than any time-out. Half of the time they never stop, and are only cut off.
func withoutWitness(s *strike, forget func(*cluster.Disk) error) {
	s.victims(s.Nodes...)
	replicas := s.anyPartition()
	forgetful, laggard := replicas[1], replicas[2]
	s.backUp(forgetful)
	s.kill(laggard)
	s.saveWithout(1)
	s.kill(forgetful)
	if witnesses := s.others(forgetful, laggard); s.random.Intn(2) == 0 {
		s.kill(witnesses...)
	} else {
		s.isolate(witnesses...)
	}
	s.try(forget(forgetful.Disk))
	s.try(forgetful.Start())
	s.try(laggard.Start())
	absence := longAbsence
	if len(s.Nodes) == 3 {
		absence = briefAbsence
	}
	s.during(func() { time.Sleep(absence) })
}

// lockedFiles starts the only two servers that have some writes while another process has locked their
// files. They are free to exit.
func lockedFiles(s *strike) {
	replicas := s.anyPartition()
	s.victims(s.Nodes...)
	s.kill(replicas[2])
	s.saveWithout(1)
	s.kill(s.Nodes...)
	for _, pattern := range []string{"enrolment-*", "log-*", "blob-*"} {
		var locked []*os.File
		for _, node := range replicas[:2] {
			files, err := node.Disk.Lock(pattern)
			locked, node.Leaving = append(locked, files...), true
			s.try(err)
		}
		if len(locked) == 0 {
			s.unstaged(1, "no file was named "+pattern)
		}
		s.repair()
		time.Sleep(4 * time.Second)
		s.kill(s.Nodes...)
		for _, file := range locked {
			file.Close()
		}
	}
	replicas[0].Leaving, replicas[1].Leaving = false, false
}

// emptyFounder loses the disk of the server that founded the cluster, while all are down. It is started
// first, and with no server to join. It is free to exit, or to wait until it is told of some.
func emptyFounder(s *strike) {
	founder := s.victims(s.Nodes...)[0]
	s.kill(s.Nodes...)
	s.try(founder.Disk.Wipe())
	founder.JoinThrough()
	founder.Leaving = true
	s.try(founder.Start())
	time.Sleep(4 * time.Second)
	s.repair()
	s.hold()
	s.kill(founder)
	founder.Leaving = false
	founder.JoinAsUsual()
}

// loseDisks ends some servers and empties their disks. Writes from the given time on may go with them.
func (s *strike) loseDisks(behindSince history.Time, group ...*cluster.Node) {
	s.kill(group...)
	s.record.Forfeit = &history.Span{From: behindSince - replicaLag, To: s.log.Now()}
	for _, node := range group {
		s.try(node.Disk.Wipe())
	}
}

// revive follows "When two of a partition's disks are lost" in docs/recovery.md, for every partition.
func (s *strike) revive(emptied ...*cluster.Node) {
	s.repair()
	time.Sleep(3 * time.Second)
	for _, node := range s.others(emptied...) {
		s.restartWith(node)
		s.try(api.Revive(node.URL()))
		time.Sleep(2500 * time.Millisecond)
	}
	s.endRevival(s.others(emptied...))
}

func (s *strike) restartWith(node *cluster.Node, flags ...string) {
	s.terminate(node)
	node.Flags = flags
	s.try(node.Start())
}

// endRevival restarts the revived servers once the cluster is whole, and then writes much, since the harm of a
// revival may show only when the partitions' counters have caught up with their old values.
func (s *strike) endRevival(revived nodes) {
	if s.awaitWhole(); s.err != nil {
		s.log.Mishap(history.RevivalPromise, fmt.Sprint("the revival did not make the cluster whole: ", s.err))
		return
	}
	for _, node := range revived {
		if s.err == nil {
			s.restartWith(node)
			s.awaitWhole()
		}
	}
	if s.err == nil && !s.canCreate(s.Nodes[0]) {
		s.log.Mishap(history.RevivalPromise, "no collection could be created after the revival")
	}
	s.during(func() {})
	s.nextRecord()
	s.record.Name = "writes after a revival"
	ctx, cancel := context.WithTimeout(context.Background(), 25*time.Second)
	defer cancel()
	s.during(func() { s.keepBursting(ctx) })
}

// reviveCurrent loses two disks at once. With four servers the metadata loses its majority too.
func reviveCurrent(s *strike) {
	s.victims(s.Nodes...)
	lost := s.anyPartition()[:2]
	s.loseDisks(s.log.Now(), lost...)
	s.revive(lost...)
}

// reviveBehind loses them while the third replica is down, and has missed writes.
func reviveBehind(s *strike) {
	s.victims(s.Nodes...)
	replicas, since := s.anyPartition(), s.log.Now()
	s.terminate(replicas[0])
	s.saveWithout(history.RevivalPromise)
	time.Sleep(2 * time.Second)
	s.loseDisks(since, replicas[1:]...)
	s.revive(replicas[1:]...)
}

// reviveInRebuild loses the second disk while the first one's replicas are being rebuilt elsewhere. A
// slow copy stands for a large replica.
func reviveInRebuild(s *strike) {
	s.victims(s.Nodes...)
	for _, node := range s.Nodes {
		s.restartWith(node, "--rebuild-after-s=3", "--rebuild-rate=20KiB")
		s.awaitWhole()
		node.Flags = nil
	}
	s.awaitPlacements(func([]cluster.Placement) error { return nil })
	first, before := s.Nodes[len(s.Nodes)-1], holders(s.placements)
	s.kill(first)
	s.try(first.Disk.Wipe())
	var second *cluster.Node
	if api.Await(time.Minute, func() error {
		placements, _ := s.Placements() // an error shows as no rebuild
		for _, p := range lasting(placements) {
			moving := count(p.Nodes, first) == 0 || len(p.ReadReplicas) > 0
			if before[p.Partition]>>first.Index&1 == 1 && moving && len(p.Serving) == 2 && count(p.Serving, first) == 0 {
				second = p.Serving[1]
				return nil
			}
		}
		return errors.New("no rebuild")
	}) != nil {
		s.unstaged(history.RevivalPromise, "no rebuild was seen")
		return
	}
	s.loseDisks(s.log.Now(), second)
	time.Sleep(2 * time.Second)
	s.revive(first, second)
}

// reviveFounders follows "Two histories" in docs/recovery.md, with that guide's list of servers to
// join. The side that is given up has the first of them, and is started first.
func reviveFounders(s *strike) {
	since := s.log.Now()
	s.kill(s.victims(s.Nodes...)...)
	s.loseDisks(since, s.Nodes[:2]...)
	for _, node := range s.Nodes {
		node.JoinThrough(s.Nodes[:3]...)
		s.try(node.Start())
		time.Sleep(3 * time.Second)
	}
	for _, node := range s.Nodes {
		s.try(api.Revive(node.URL()))
	}
	s.endRevival(s.Nodes)
}
