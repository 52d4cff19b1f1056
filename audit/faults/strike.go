package faults

import (
	"fmt"
	"math/rand"
	"syscall"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
	"trellis/audit/history"
)

type nodes = []*cluster.Node

// strike is one fault in progress, and the vocabulary in which faults are written.
type strike struct {
	*cluster.Cluster
	log        *history.Log
	random     *rand.Rand
	placements []cluster.Placement
	wait       func()
	clients    Clients
	record     history.Fault
	err        error
}

// try keeps the first error.
func (s *strike) try(err error) {
	if s.err == nil {
		s.err = err
	}
}

// unstaged records that the fault did not come about as it was meant to.
func (s *strike) unstaged(promise int, why string) { s.log.Unstaged(promise, s.record.Name+": "+why) }

// awaitWhole waits until every replica serves, unless something has already gone wrong.
func (s *strike) awaitWhole() {
	if s.err == nil {
		s.try(api.Await(recoveryLimit, func() error { return api.Healthy(s.URLs()) }))
	}
}

// victims records which servers the fault is aimed at.
func (s *strike) victims(victims ...*cluster.Node) nodes {
	for _, node := range victims {
		s.record.Servers = append(s.record.Servers, node.Index)
	}
	s.record.Severe = len(s.record.Servers) > 1
	return victims
}

func (s *strike) anyServer() *cluster.Node {
	return s.victims(s.Nodes[s.random.Intn(len(s.Nodes))])[0]
}

// anyPartition returns the servers of some partition, its leader first.
func (s *strike) anyPartition() nodes {
	placements := lasting(s.placements)
	return placements[s.random.Intn(len(placements))].Nodes
}

func (s *strike) others(group ...*cluster.Node) (rest nodes) {
	for _, node := range s.Nodes {
		if count(group, node) == 0 {
			rest = append(rest, node)
		}
	}
	return rest
}

func count(group nodes, among ...*cluster.Node) (n int) {
	for _, a := range group {
		for _, b := range among {
			if a == b {
				n++
			}
		}
	}
	return n
}

// kill ends all the servers at the same moment. One that has crashed already is a finding.
func (s *strike) kill(group ...*cluster.Node) {
	for _, node := range group {
		if died := node.Died(); died != nil {
			s.log.Mishap(8, fmt.Sprintf("%v, during %s", died, s.record.Name))
		}
	}
	signal(syscall.SIGKILL, group...)
	for _, node := range group {
		node.Kill()
	}
}

// terminate stops a server as an operator would. An unclean end is a finding.
func (s *strike) terminate(node *cluster.Node) {
	if err := node.Terminate(); err != nil {
		s.log.Mishap(history.PlannedPromise, err.Error())
	}
}

func signal(signal syscall.Signal, group ...*cluster.Node) {
	for _, node := range group {
		node.Signal(signal)
	}
}

// isolate cuts a group off from the other servers. Clients still reach it.
func (s *strike) isolate(group ...*cluster.Node) {
	s.Network.Cut(group, s.others(group...))
	s.Network.Cut(s.others(group...), group)
}

// backUp copies a running server's disk as it is at one instant.
func (s *strike) backUp(node *cluster.Node) {
	node.Signal(syscall.SIGSTOP)
	s.try(node.AwaitFrozen())
	s.try(node.Disk.BackUp())
	node.Signal(syscall.SIGCONT)
}

// pause waits for a random time of up to so many milliseconds.
func (s *strike) pause(limit int) { time.Sleep(time.Duration(s.random.Intn(limit)) * time.Millisecond) }

// during records the fault as wholly in force while something runs.
func (s *strike) during(something func()) {
	s.record.Struck = s.log.Now()
	something()
	s.record.Lifted = s.log.Now()
}

// nextRecord ends the record of one step of a fault, and begins that of the next.
func (s *strike) nextRecord() {
	done := s.record
	done.Ended, done.Settled = s.log.Now(), s.log.Now()
	s.log.Add(history.Entry{Fault: &done})
	s.record = history.Fault{Name: done.Name, Began: s.log.Now()}
}

// hold keeps the fault in force for a while. The given servers do nothing all that time, so the
// partitions with two replicas among them have no majority, unless those were just being moved.
func (s *strike) hold(down ...*cluster.Node) {
	s.during(s.wait)
	if len(down) == 0 {
		return
	}
	after, err := s.PlacementsVia(s.others(down...)[0])
	before, now := holders(s.placements), holders(after)
	for _, p := range s.placements {
		stayed := err != nil || before[p.Partition] == now[p.Partition]
		if stayed && len(p.Nodes) == 3 && count(p.Nodes, down...) >= 2 {
			s.record.Lost = append(s.record.Lost, p.Partition)
		}
	}
	s.record.Lifted = s.log.Now()
}

// holders returns each partition's servers, as a bit for each.
func holders(placements []cluster.Placement) map[int]int {
	bits := map[int]int{}
	for _, p := range placements {
		for _, node := range p.Nodes {
			bits[p.Partition] |= 1 << node.Index
		}
	}
	return bits
}

// awaitPlacements learns where the partitions are, until wanted has no objection.
func (s *strike) awaitPlacements(wanted func([]cluster.Placement) error) {
	s.try(api.Await(recoveryLimit, func() (err error) {
		if s.placements, err = s.Placements(); err != nil {
			return err
		}
		return wanted(s.placements)
	}))
}

// repair heals the network and hung disks, and wakes or starts every server.
func (s *strike) repair() {
	s.Network.Heal()
	s.try(s.Network.Err())
	signal(syscall.SIGCONT, s.Nodes...)
	for _, node := range s.Nodes {
		s.try(node.Disk.Resume())
		s.try(node.Start())
	}
}
