package faults

import (
	"fmt"
	"math/rand"
	"net/http"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
)

// staleBlocks has a leader's table of ids rewritten so that only its end changes, and then leaves blocks
// there as they were before. Deletes of those ids must still hold. The collection is the fault's own, so
// its replies are judged at once. The servers need --reassign-rate=0, so that it stays one partition.
func staleBlocks(s *strike) {
	const dim, ids, firstRewritten, batch = 8, 16_000, 12_000, 1000
	f := s.newFiller(s.Nodes[0], dim)
	defer f.drop()
	if s.err != nil {
		return
	}
	leader, vectors := s.victims(f.replicas[0])[0], make([][dim]float32, ids)
	write := func(from, to, times int) {
		for ; times > 0; times-- {
			for first := from; first < to; first += batch {
				var points []any
				for id := first; id < first+batch; id++ {
					for j := range vectors[id] {
						vectors[id][j] = rand.Float32()
					}
					points = append(points, map[string]any{"id": id, "vector": vectors[id]})
				}
				_ = api.Call(http.MethodPost, f.url()+"/upsert", time.Minute, map[string]any{"points": points}, nil) // only the deletes are judged
			}
		}
	}
	write(0, ids, 1)
	write(firstRewritten, ids, 6)
	time.Sleep(3 * time.Second)
	s.backUp(leader)
	write(firstRewritten, ids, 6)
	time.Sleep(5 * time.Second) // for the last checkpoint to end
	changed, err := leader.Disk.LoseWrites(s.random)
	if s.try(err); changed == 0 {
		s.unstaged(1, "no file was replaced by another")
	}
	s.hold()

	var doomed []int
	for id := firstRewritten; id < ids; id++ {
		doomed = append(doomed, id)
	}
	var deleted struct{ Results []load.WriteResult }
	_ = api.Call(http.MethodPost, f.url()+"/delete", time.Minute, map[string]any{"ids": doomed}, &deleted) // no results, then
	for i := 0; i < len(deleted.Results); i += 10 {
		var reply struct{ Hits load.Hits }
		id := deleted.Results[i].ID
		_ = api.Call(http.MethodPost, f.url()+"/search", time.Minute, map[string]any{"vector": vectors[id], "deadline_ms": 2000}, &reply) // no hits, then
		for _, hit := range reply.Hits {
			if hit.ID == uint64(id) && deleted.Results[i].Outcome == history.Saved {
				s.log.Mishap(3, fmt.Sprintf("after a lost write on server %d, id %d was returned though its delete was saved", leader.Index, id))
			}
		}
	}
	write(0, ids/2, 1)
	s.kill(leader) // as in damageLive
}
