package load

// Overwrites that are made to race searches: the id steps aside just as they come for it.

import (
	"context"
	"math/rand"
	"time"

	"trellis/audit/history"
	"trellis/audit/parallel"
)

const (
	chasers  = 3
	slowBeam = 256 // so that a search can outlast a whole overwrite
)

// Chase overwrites ids at about the given rate, until ctx is done. Each new vector is beside one of
// the old one's nearest neighbours, so it belongs in the same replies but often in another partition.
func (l *Load) Chase(ctx context.Context, perSecond float64) {
	atRandomTimes(ctx, perSecond, func() {
		slots := l.pool.pick(1)
		for _, old := range slots {
			if next, ok := l.nearby(old); ok {
				l.note(slots, l.upsertChased(old, next))
			}
		}
	})
}

// nearby returns a new vector beside an imported row that is near the slot's, if there is one.
func (l *Load) nearby(s slot) (history.Key, bool) {
	if !s.stored {
		return 0, false
	}
	hits := l.Search(history.Query{Aim: history.Own, Target: s.id, Vector: s.vector, Deadline: longDeadline}).Query.Hits
	for i := rand.Intn(history.K / 2); i < len(hits); i++ {
		if hits[i].ID < uint64(l.rows) {
			return history.Key(hits[i].ID).Nudged(l.pool.newKey()), true
		}
	}
	return 0, false
}

// upsertChased overwrites an id while several clients keep searching for its old vector.
func (l *Load) upsertChased(old slot, next history.Key) *history.Op {
	written := make(chan *history.Op, 1)
	go func() { written <- l.Upsert([]history.Item{{ID: old.id, Vector: next}}) }()
	parallel.AtMost(chasers, chasers, func(chaser int) {
		for look := 0; look < maxLooks/chasers && len(written) == 0; look++ {
			time.Sleep(time.Duration(rand.Intn(1000*(1+look*look))) * time.Microsecond)
			l.Search(history.Query{Aim: history.Own, Target: old.id, Vector: old.vector, Beam: chaser % 2 * slowBeam, Deadline: longDeadline})
		}
	})
	return <-written
}
