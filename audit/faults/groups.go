package faults

// The faults here take down a chosen group of servers: a zone, or the metadata's majority.

import (
	"errors"
	"fmt"
	"log"
	"net/http"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
	"trellis/audit/history"
)

const (
	// A status can still show a dead server as serving for a moment.
	statusDelay = 3 * time.Second

	// Elections take a second or two, so a partition that is down for this long is down for good.
	electionPatience = 20 * time.Second

	// How long creates must keep failing before the metadata counts as having no majority.
	createPatience = 8 * time.Second

	// How long the metadata is then left so, before a restart and again after it. It is meant to
	// outlast any lease on the metadata.
	metadataOutage = 15 * time.Second

	tripleTries = 60 // sets of three servers to kill, in search of one that stops creates
)

// zoneLossInDrain kills a whole zone while replicas move off a server, and notes every partition that
// stays down. It strikes as soon as some zone has two replicas of a partition, or else at random.
func zoneLossInDrain(s *strike) {
	node := s.victims(s.Nodes...)[s.random.Intn(len(s.Nodes))]
	s.remove(node, func() {
		zone := s.crowdedZone(node)
		var down nodes
		for _, n := range s.Nodes {
			if n.Zone() == zone {
				down = append(down, n)
			}
		}
		s.kill(down...)
		s.record.ZoneLost = true
		s.during(func() {
			time.Sleep(statusDelay)
			s.record.Down = s.partitionsDown(s.others(append(down, node)...)[0], down)
		})
		s.repair()
	})
	s.join(node, func() {})
}

// crowdedZone watches a drain until a zone has two of the three replicas of a partition, and returns
// that zone. If none has by the time that some random part of the replicas have left, it returns any.
func (s *strike) crowdedZone(leaving *cluster.Node) int {
	zone := s.random.Intn(s.Zones)
	enough := s.random.Intn(replicasOn(leaving, s.placements)*2/3 + 1)
	s.try(api.Await(recoveryLimit, func() error {
		placements, err := s.PlacementsVia(s.others(leaving)[0])
		for _, p := range lasting(placements) {
			for i, n := range p.Nodes {
				if len(p.Nodes) == 3 && n.Zone() == p.Nodes[(i+1)%3].Zone() {
					zone = n.Zone()
					return nil
				}
			}
		}
		if err == nil && replicasOn(leaving, placements) > enough {
			return fmt.Errorf("server %d is still being drained", leaving.Index)
		}
		return err
	}))
	return zone
}

func replicasOn(node *cluster.Node, placements []cluster.Placement) (n int) {
	for _, p := range lasting(placements) {
		n += count(p.Nodes, node)
	}
	return n
}

// partitionsDown returns the partitions that are never seen with a leader and two replicas serving,
// without the dead servers. A transient collection may be in the middle of a drop, so it is left out.
func (s *strike) partitionsDown(via *cluster.Node, dead nodes) (down []int) {
	wasUp := map[int]bool{}
	alive := s.others(dead...)
	err := api.Await(electionPatience, func() error {
		placements, err := s.PlacementsVia(via)
		if err != nil {
			return err
		}
		down = nil
		for _, p := range lasting(placements) {
			wasUp[p.Partition] = wasUp[p.Partition] || count(alive, p.Leader) == 1 && count(alive, p.Serving...) >= 2
			if !wasUp[p.Partition] {
				down = append(down, p.Partition)
			}
		}
		if down != nil {
			return errors.New("partitions are down")
		}
		return nil
	})
	if down == nil {
		s.try(err)
	}
	return down
}

// noMetadata kills a random bare majority of the metadata's voters, and later restarts one of the servers that are left.
func noMetadata(s *strike) {
	voters, err := s.Voters()
	if s.try(err); err != nil {
		return
	}
	s.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	if !s.stopCreates(voters[:len(voters)/2+1]) {
		s.unstaged(9, "a collection could still be created")
	}
}

// noCreates does the same to any three servers whose death stops creates, whether they vote or vouch for a voter.
func noCreates(s *strike) {
	for tries := 0; tries < tripleTries && s.err == nil; tries++ {
		order := s.random.Perm(len(s.Nodes))
		if s.stopCreates(nodes{s.Nodes[order[0]], s.Nodes[order[1]], s.Nodes[order[2]]}) {
			return
		}
		s.repair()
		s.awaitWhole()
		s.awaitPlacements(func([]cluster.Placement) error { return nil })
		s.nextRecord()
	}
	s.unstaged(9, "no three servers stopped creates")
}

// stopCreates kills some servers, and reports whether that stops creates. If so, it holds them down through a restart of another.
func (s *strike) stopCreates(down nodes) bool {
	rest := s.others(down...)
	s.kill(s.victims(down...)...)
	if s.during(func() { s.record.NoMetadata = !s.canCreate(rest[0]) }); !s.record.NoMetadata {
		return false
	}
	s.holdWithoutMetadata(down)
	s.record.Lifted = s.log.Now()
	s.nextRecord()
	s.victims(down...)
	s.record.NoMetadata = true
	restarted := rest[s.random.Intn(len(rest))]
	s.kill(restarted)
	s.try(restarted.Start())
	s.during(func() { s.holdWithoutMetadata(down) })
	return true
}

// holdWithoutMetadata lets an outage pass. In that time every partition that has two live replicas must save a
// write, and every live server must answer through an alias.
func (s *strike) holdWithoutMetadata(down nodes) {
	began, hasSaved, able := time.Now(), map[int]bool{}, 0
	err := api.Await(metadataOutage, func() error {
		saved := s.clients.Scatter()
		for _, partitions := range saved {
			for _, partition := range partitions {
				hasSaved[partition] = true
			}
		}
		var idle []int
		able = 0
		for _, p := range s.placements {
			if _, isWritten := saved[p.Collection]; isWritten && count(p.Nodes, down...) <= 1 {
				if able++; !hasSaved[p.Partition] {
					idle = append(idle, p.Partition)
				}
			}
		}
		if idle != nil {
			time.Sleep(time.Second) // or the inserts would soon change the cells
			return fmt.Errorf("of %d partitions with two live replicas, %v saved no write", able, idle)
		}
		for _, node := range s.others(down...) {
			if err := api.Await(metadataOutage-time.Since(began), func() error { return s.clients.Resolves(node.URL()) }); err != nil {
				return fmt.Errorf("server %d answered no search through an alias: %w", node.Index, err)
			}
		}
		return nil
	})
	if err != nil {
		s.log.Mishap(9, fmt.Sprintf("for %v without the metadata, with %d of %d servers dead, %v%s", metadataOutage, len(down), len(s.Nodes), err, s.excuse(down)))
	} else {
		log.Printf("without the metadata, all %d partitions with two live replicas had saved writes after %.1f s", able, time.Since(began).Seconds())
	}
	time.Sleep(metadataOutage - time.Since(began))
}

// canCreate reports whether a collection can be created through a server.
func (s *strike) canCreate(via *cluster.Node) bool {
	url := fmt.Sprintf("%s/v1/collections/audit-%s%d", via.URL(), history.ProbeRole, s.random.Int63())
	err := api.Await(createPatience, func() error { return api.Call(http.MethodPut, url, createPatience, map[string]int{"dim": 1}, nil) })
	if err == nil {
		_ = api.Call(http.MethodDelete, url, createPatience, nil, nil) // one that is left behind does no harm
	}
	return err == nil
}
