package load

// Traffic that is not even: inserts that wander from region to region, and a hot spot.

import (
	"context"
	"time"

	"trellis/audit/history"
	"trellis/audit/parallel"
)

const (
	growthBatch = 20
	driftPeriod = 15 * time.Second

	// A hot spot must bring its servers near to saturation, with few enough searches to record.
	hotClients = 32
	hotBeam    = 2048
	hotRegion  = 0 // always the same, so that a read replica which is left over is still the hot one
)

// Grow inserts new ids at about the given rate, all in one region at a time, until ctx is done.
func (l *Load) Grow(ctx context.Context, perSecond float64) {
	atRandomTimes(ctx, perSecond/growthBatch, func() {
		l.pool.focusOn(int(l.Log.Now() / driftPeriod))
		slots := l.pool.add(growthBatch)
		items := itemsOf(idsOf(slots))
		for i := range items {
			items[i].Vector = l.pool.keyInFocus()
		}
		l.note(slots, l.Upsert(items))
		l.seek(history.Own, items[0].ID, items[0].Vector)
	})
}

// Heat crowds one region with costly searches, and with half of the other traffic, until ctx is done.
func (l *Load) Heat(ctx context.Context) {
	l.pool.focusOn(hotRegion)
	defer l.pool.focusOn(noFocus)
	parallel.AtMost(hotClients, hotClients, func(int) {
		for ctx.Err() == nil {
			op := l.Search(history.Query{Aim: history.Hot, Vector: l.pool.keyInFocus(), Beam: hotBeam, Deadline: longDeadline})
			if !op.Full() { // a refusal is quick, and would be repeated without end
				time.Sleep(20 * time.Millisecond)
			}
		}
	})
}
