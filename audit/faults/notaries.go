package faults

// The faults here try the rule for old disks from both sides: servers that have enough notaries must serve,
// and one whose disk has gone back must be found out, however few of them knew.

import (
	"fmt"
	"syscall"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
)

// blackOut ends some servers at once. Disks of their own also lose what was not synced.
func (s *strike) blackOut(group ...*cluster.Node) {
	signal(syscall.SIGSTOP, group...)
	for i := 0; s.OwnDisks && i < len(group); i++ {
		s.try(group[i].Disk.Fail())
	}
	s.kill(group...)
	for i := 0; s.OwnDisks && i < len(group); i++ {
		s.try(group[i].Disk.Remount())
	}
}

// resumeWithout starts all but some servers, and demands service.
func (s *strike) resumeWithout(gone ...*cluster.Node) {
	for _, node := range s.others(gone...) {
		s.try(node.Start())
	}
	s.awaitService(gone...)
}

// resumeOrExplain starts all but some servers, in a cluster that then has no witness to spare. It must serve, or
// name one of them as awaited.
func (s *strike) resumeOrExplain(gone nodes, ids []int) {
	for _, node := range s.others(gone...) {
		s.try(node.Start())
	}
	time.Sleep(dropWithin)
	s.try(api.Await(serveWithin, func() error {
		for _, id := range ids {
			if s.warnsOf(gone, fmt.Sprintf("takes no part until server %d,", id)) {
				return nil
			}
		}
		return onEach(s.others(gone...), s.clients.Serves)
	}))
}

// notAllReturn cuts all power twice. One server stays away, or in a cluster of six or more a zone.
func notAllReturn(s *strike) {
	gone := nodes{s.victims(s.Nodes...)[s.random.Intn(len(s.Nodes))]}
	spareFrom := 6
	if zoned(s.Options) && len(s.Nodes) >= 6 {
		gone, spareFrom = s.zone(gone[0].Zone()), 12
	}
	resume := func() { s.resumeWithout(gone...) }
	if len(s.Nodes) < spareFrom {
		var ids []int
		for _, node := range gone {
			id, err := node.ID(node.URL())
			s.try(err)
			ids = append(ids, id)
		}
		resume = func() { s.resumeOrExplain(gone, ids) }
	}
	s.blackOut(s.Nodes...)
	s.during(func() {
		if resume(); s.err == nil {
			s.pause(3000)
			s.blackOut(s.others(gone...)...)
			resume()
		}
		if len(s.Nodes) < spareFrom {
			s.resumeWithout()
		}
	})
}

// oneOfTwoReturns kills two of a partition's servers together.
func oneOfTwoReturns(s *strike) {
	pair := s.anyMajority()
	s.blackOut(pair...)
	s.during(func() {
		s.wait()
		s.resumeWithout(pair[0])
	})
}

// rolledBackAmongFew has two replicas save writes while they reach only some of the other servers. One of the
// two is then rolled back, and meets those that heard nothing. The other dies, and most often so do all that heard.
func rolledBackAmongFew(s *strike) {
	s.victims(s.Nodes...)
	replicas, order := s.anyPartition(), s.random.Perm(3)
	forgetful, partner := replicas[order[0]], replicas[order[1]]
	var informed nodes
	for _, node := range s.others(replicas...) {
		if s.random.Intn(3) > 0 {
			informed = append(informed, node)
		}
	}
	s.backUp(forgetful)
	s.isolate(append(nodes{forgetful, partner}, informed...)...)
	stop := inBackground(s.keepBursting)
	if time.Sleep(dropWithin / 2); s.random.Intn(2) == 0 {
		s.backUp(forgetful)
	}
	time.Sleep(dropWithin / 2)
	s.pause(1000)
	if s.random.Intn(3) == 0 {
		informed = informed[:s.random.Intn(len(informed)+1)]
	}
	s.blackOut(append(informed, forgetful, partner)...)
	s.Network.Heal()
	s.try(forgetful.Disk.RollBack())
	s.try(forgetful.Start())
	s.during(func() {
		time.Sleep(dropWithin)
		s.wait()
	})
	s.repair()
	stop()
}
