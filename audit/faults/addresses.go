package faults

// The faults here are what an orchestrator does every day: it gives a restarted server another's address, and
// its names lag behind. The proxy at which a server is advertised stands for its name.

import (
	"fmt"
	"time"

	"trellis/audit/api"
)

// staleFor is how long a cache keeps the former meaning of a name.
const staleFor = 5 * time.Second

// staleNames restarts a partition's servers, together or in turn. At first each one's name leads to the next of them.
func staleNames(s *strike) {
	trio, isTogether := s.victims(s.anyPartition()...), s.random.Intn(2) == 0
	for i, node := range trio {
		s.Network.Misdirect(node, trio[(i+1)%len(trio)])
	}
	if isTogether {
		s.kill(trio...)
	}
	for _, node := range trio {
		if !isTogether {
			s.terminate(node)
		}
		s.try(node.Start())
	}
	time.Sleep(staleFor)
	for _, node := range trio {
		s.Network.Misdirect(node, node)
	}
	s.awaitService()
}

// reusedAddresses restarts two or three of a partition's servers, each at the address that the next one had.
func reusedAddresses(s *strike) {
	s.readdress(s.victims(s.anyPartition()[:2+s.random.Intn(2)]...), func() {})
}

// emptyAtReusedAddress has two servers swap addresses. One has lost its disk, and starts first, so it is taken for the other.
func emptyAtReusedAddress(s *strike) {
	pair := s.anyMajority()
	s.readdress(pair, func() {
		s.try(pair[0].Disk.Wipe())
		s.try(pair[0].Start())
		time.Sleep(staleFor)
	})
}

// readdress kills some servers and passes their addresses round. It calls meanwhile before it starts them.
func (s *strike) readdress(moved nodes, meanwhile func()) {
	s.record.Readdressed = true
	ids := make([]int, len(moved))
	for i, node := range moved {
		s.try(api.Await(recoveryLimit, func() (err error) {
			ids[i], err = node.ID(node.URL())
			return err
		}))
	}
	s.kill(moved...)
	for _, node := range moved[1:] {
		node.SwapAddresses(moved[0])
	}
	meanwhile()
	s.resumeWithout()
	// Later faults tell the servers apart by their addresses.
	s.try(api.Await(recoveryLimit, func() error {
		for _, via := range s.Nodes {
			for i, node := range moved {
				if id, err := node.ID(via.URL()); s.err == nil && (err != nil || id != ids[i]) {
					return fmt.Errorf("server %d does not list server %d at its new address", via.Index, node.Index)
				}
			}
		}
		return nil
	}))
}
