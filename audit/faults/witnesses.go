package faults

// The faults here try each way in which a restarted server may do without a witness.

import (
	"fmt"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
)

// dropWithin is more than servers take to go on without one that has died.
const dropWithin = 3 * time.Second

// rolledBackBesideDead has a server and its witness save writes while their third replica is cut off.
// The first is rolled back and the second dies, together or a little later. No other server stops.
func rolledBackBesideDead(s *strike) {
	s.victims(s.Nodes...)
	replicas := s.anyPartition()
	s.backUp(replicas[1])
	s.rollBackBeside(replicas[0], replicas[1], replicas[2])
}

// rolledBackToAbsence does that with a copy from a time when the witness had gone on without the server,
// and so may have told the others that nobody need wait for it.
func rolledBackToAbsence(s *strike) {
	s.victims(s.Nodes...)
	replicas := s.anyPartition()
	s.kill(replicas[1])
	time.Sleep(dropWithin)
	s.try(replicas[1].Disk.BackUp())
	s.isolate(replicas[2])
	s.try(replicas[1].Start())
	s.rollBackBeside(replicas[0], replicas[1], replicas[2])
}

func (s *strike) rollBackBeside(witness, forgetful, laggard *cluster.Node) {
	s.isolate(laggard)
	s.saveWithout(1)
	if s.random.Intn(2) == 0 { // then only the witness knows how far the other has got
		s.isolate(witness, forgetful)
		s.clients.Burst(150)
	}
	s.kill(forgetful)
	if s.random.Intn(2) == 0 {
		time.Sleep(dropWithin)
	}
	s.kill(witness)
	s.Network.Heal()
	s.try(forgetful.Disk.RollBack())
	s.try(forgetful.Start())
	s.during(func() {
		s.wait()
		s.kill(forgetful) // a second start must be no less careful than the first
		s.try(forgetful.Start())
		s.wait()
	})
}

// returnBesideDead brings back a server that has long been down, after another has died. Half of the
// time its disk is rolled back too. If not, the partitions that they share must resume.
func returnBesideDead(s *strike) {
	pair, rolledBack := s.anyMajority(), s.random.Intn(2) == 0
	s.backUp(pair[0])
	s.saveWithout(1)
	s.kill(pair[0])
	s.saveWithout(1)
	time.Sleep(dropWithin)
	s.kill(pair[1])
	if time.Sleep(time.Second); rolledBack {
		s.try(pair[0].Disk.RollBack())
	}
	s.try(pair[0].Start())
	s.during(func() {
		if !rolledBack && api.Await(recoveryLimit, func() error { return api.Ready(pair[0].URL()) }) != nil {
			s.log.Mishap(8, fmt.Sprintf("server %d waited for server %d, which had died long after it", pair[0].Index, pair[1].Index))
		}
		s.wait()
	})
}

// forgottenFlags is rollback-alone, on servers that were once told to revive, and to do without all the others.
func forgottenFlags(s *strike) {
	s.victims(s.Nodes...)
	for _, node := range s.Nodes {
		var without []int
		for _, other := range s.others(node) {
			id, err := other.ID(node.URL())
			s.try(err)
			without = append(without, id)
		}
		s.restartWith(node)
		s.try(api.Revive(node.URL(), without...))
		s.awaitWhole()
	}
	time.Sleep(dropWithin)
	s.nextRecord()
	rolledBackAlone(s)
}
