package faults

import (
	"fmt"
	"strings"
	"syscall"
	"time"
)

// Kind is a way to harm a cluster. None loses more than one disk, so all the promises apply.
type Kind struct {
	Name     string
	OwnDisks bool // whether it needs each server to have its own file system
	apply    func(*strike)
}

// Kinds lists every fault.
var Kinds = []Kind{
	{"kill", false, kill},
	{"restart", false, restart},
	{"freeze", false, freeze},
	{"stutter", false, stutter},
	{"kill-leaders", false, killLeaders},
	{"kill-majority", false, killMajority},
	{"freeze-majority", false, freezeMajority},
	{"kill-all", false, killAll},
	{"isolate", false, isolate},
	{"split", false, split},
	{"mute", false, mute},
	{"deafen", false, deafen},
	{"cut-link", false, cutLink},
	{"slow", false, slow},
	{"storm", false, storm},
	{"empty-disk", false, emptyDisk},
	{"old-disk", false, oldDisk},
	{"empty-witness", false, emptyWitness},
	{"old-witness", false, oldWitness},
	{"empty-in-turn", false, emptyInTurn},
	{"broken-rebuild", false, brokenRebuild},
	{"old-disk-all-down", false, oldDiskAllDown},
	{"damaged-witness", false, damagedWitness},
	{"damage", false, damage},
	{"damage-live", false, damageLive},
	{"full-disk", true, fullDisk},
	{"failed-disk", true, failedDisk},
	{"power-cut", true, powerCut},
	{"power-cut-all", true, powerCutAll},
}

// Unwitnessed is survived only because a server can tell a copy of its files from the originals. It
// runs only when asked for by name.
var Unwitnessed = Kind{"old-unwitnessed", false, oldAndUnwitnessed}

// Select looks up names with commas between. "all" is every fault that the disks allow, and
// "none" is none.
func Select(names string, ownDisks bool) (kinds []Kind, err error) {
	for _, name := range strings.Split(names, ",") {
		before := len(kinds)
		if name == Unwitnessed.Name {
			kinds = append(kinds, Unwitnessed)
		}
		for _, kind := range Kinds {
			if (name == kind.Name || name == "all") && (ownDisks || !kind.OwnDisks) {
				kinds = append(kinds, kind)
			}
		}
		if len(kinds) == before && name != "none" {
			return nil, fmt.Errorf("the fault %q does not exist, or needs -own-disks", name)
		}
	}
	return kinds, nil
}

// KillZone takes down exactly one replica of every partition, in a cluster with zones.
var KillZone = Kind{Name: "kill-zone", apply: func(s *strike) {
	var zone nodes
	for i := 0; i < len(s.Nodes); i += 3 {
		zone = append(zone, s.Nodes[i])
	}
	for _, p := range s.placements {
		if n := count(p.Nodes, zone...); n != 1 {
			s.try(fmt.Errorf("partition %d has %d replicas in one zone", p.Partition, n))
		}
	}
	s.kill(s.victims(zone...)...)
	s.record.Severe = false
	s.hold()
}}

func kill(s *strike) {
	s.kill(s.anyServer())
	s.hold()
}

func restart(s *strike) {
	s.anyServer().Stop(syscall.SIGTERM)
	s.hold()
}

func freeze(s *strike) {
	signal(syscall.SIGSTOP, s.anyServer())
	s.hold()
}

// stutter pauses a server again and again, for about as long as leases and elections take.
func stutter(s *strike) {
	node := s.anyServer()
	for i := 0; i < 8; i++ {
		node.Signal(syscall.SIGSTOP)
		s.pause(1200)
		node.Signal(syscall.SIGCONT)
		s.pause(200)
	}
}

// killLeaders kills a partition's leader and then each possible successor, with little time for
// the one before to come back.
func killLeaders(s *strike) {
	for _, node := range s.victims(s.anyPartition()...) {
		s.kill(node)
		s.pause(1500)
		s.try(node.Start())
	}
}

func (s *strike) anyMajority() nodes {
	replicas := s.anyPartition()
	spared := s.random.Intn(3)
	return s.victims(replicas[(spared+1)%3], replicas[(spared+2)%3])
}

func killMajority(s *strike) {
	down := s.anyMajority()
	s.kill(down...)
	s.hold(down...)
}

func freezeMajority(s *strike) {
	down := s.anyMajority()
	signal(syscall.SIGSTOP, down...)
	for _, node := range down {
		s.try(node.AwaitFrozen())
	}
	s.hold(down...)
}

func killAll(s *strike) {
	s.kill(s.victims(s.Nodes...)...)
	s.hold()
}

// isolate cuts a leader off together with its clients.
func isolate(s *strike) {
	s.isolate(s.victims(s.anyPartition()[0])...)
	s.hold()
}

// split leaves each side with the majority of some partitions.
func split(s *strike) {
	s.isolate(s.anyMajority()...)
	s.hold()
}

func mute(s *strike) {
	node := s.anyServer()
	s.Network.Cut(nodes{node}, s.others(node))
	s.hold()
}

func deafen(s *strike) {
	node := s.anyServer()
	s.Network.Cut(s.others(node), nodes{node})
	s.hold()
}

// cutLink parts a leader from one follower, while both still reach the other.
func cutLink(s *strike) {
	pair := s.victims(s.anyPartition()[:2]...)
	s.Network.Cut(pair, pair)
	s.hold()
}

func slow(s *strike) {
	node := s.anyServer()
	delay := time.Duration(20+s.random.Intn(300)) * time.Millisecond
	s.Network.Delay(nodes{node}, s.others(node), delay)
	s.Network.Delay(s.others(node), nodes{node}, delay)
	s.hold()
}

// storm piles up quick faults of processes and links, on any number of servers.
func storm(s *strike) {
	s.victims(s.Nodes...)
	for i := 0; i < 24; i++ {
		node := s.Nodes[s.random.Intn(len(s.Nodes))]
		switch s.random.Intn(8) {
		case 0:
			s.kill(node)
		case 1:
			node.Signal(syscall.SIGSTOP)
		case 2:
			s.isolate(node)
		case 3:
			s.Network.Cut(nodes{node}, s.Nodes[:s.random.Intn(len(s.Nodes))])
		case 4:
			s.Network.Heal()
		case 5:
			s.kill(node)
			s.try(node.Start())
		default:
			s.repair()
		}
		s.pause(700)
	}
}
