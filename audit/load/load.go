package load

import (
	"context"
	"math/rand"
	"sync"
	"time"

	"trellis/audit/history"
)

const (
	maxInFlight = 2000

	// Half of the searches get a long deadline, so that even a starved host gives full replies
	// to check.
	longDeadline = time.Second
)

// Load is the clients of one collection.
type Load struct {
	Client
	pool *pool
}

// New prepares clients for a collection that begins with the given number of rows.
func New(client Client, rows int) *Load {
	// Two writes in three are upserts, so a pool half as large again keeps the count steady.
	return &Load{client, newPool(rows, 1000+rows*3/2)}
}

// Run starts errands at random times, however slowly earlier ones end, until ctx is done. It
// returns when the last has ended.
func (l *Load) Run(ctx context.Context, perSecond float64) {
	var errands sync.WaitGroup
	defer errands.Wait()
	inFlight := make(chan struct{}, maxInFlight)
	for next := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(next)) {
		next = next.Add(time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)))
		select {
		case inFlight <- struct{}{}:
			errands.Add(1)
			go func() {
				defer errands.Done()
				l.errand()
				<-inFlight
			}()
		default:
		}
	}
}

func (l *Load) errand() {
	switch n := rand.Intn(100); {
	case n < 10:
		l.write(history.Upsert)
	case n < 15:
		l.write(history.Delete)
	case n < 25:
		l.Get(idsOf(l.pool.pick(1 + rand.Intn(3))))
	case n < 40:
		l.revisit()
	default:
		l.Ask(0, anyDeadline())
	}
}

// Ask searches for a vector that was never stored. A beam of zero is the default one.
func (l *Load) Ask(beam int, deadline time.Duration) *history.Op {
	return l.Search(history.Query{Aim: history.Fresh, Vector: l.pool.newKey(), Beam: beam, Deadline: deadline})
}

// write changes a few ids, and at once looks for what it wrote and for what it replaced.
func (l *Load) write(kind history.Kind) {
	before := l.pool.pick(1 + rand.Intn(3))
	ids := idsOf(before)
	var op *history.Op
	if kind == history.Upsert {
		op = l.Upsert(l.newVectors(ids))
	} else {
		op = l.Delete(ids)
	}

	looks := []func(){func() { l.Get(ids) }}
	seek := func(aim history.Aim, id uint64, vector history.Key) {
		looks = append(looks, func() { l.seek(aim, id, vector) })
	}
	for at, old := range before {
		for _, item := range op.Items {
			if item.ID != old.id {
				continue
			}
			l.pool.wrote(at, kind, item)
			if old.stored {
				seek(history.Own, old.id, old.vector)
			}
			if kind == history.Upsert {
				seek(history.Own, item.ID, item.Vector)
				seek(history.Noisy, item.ID, item.Vector)
			}
		}
	}
	Together(len(looks), len(looks), func(i int) { looks[i]() })
}

// newVectors gives each id a vector unrelated to its last, and so mostly in another partition.
// Some are outliers, and some are the twin of the one before.
func (l *Load) newVectors(ids []uint64) []history.Item {
	items := itemsOf(ids)
	for i := range items {
		switch n := rand.Intn(20); {
		case n == 0:
			items[i].Vector = l.pool.newKey().Outlier()
		case n <= 2 && i > 0:
			items[i].Vector = items[i-1].Vector
		default:
			items[i].Vector = l.pool.newKey()
		}
	}
	return items
}

// revisit searches for a vector that was written, and perhaps deleted, some time ago.
func (l *Load) revisit() {
	aim := history.Own
	if rand.Intn(4) == 0 {
		aim = history.Noisy
	}
	for _, s := range l.pool.pick(1) {
		if s.stored {
			l.seek(aim, s.id, s.vector)
		}
	}
}

func (l *Load) seek(aim history.Aim, id uint64, vector history.Key) {
	l.Search(history.Query{Aim: aim, Target: id, Vector: vector, Deadline: anyDeadline()})
}

func anyDeadline() time.Duration {
	if rand.Intn(2) == 0 {
		return longDeadline
	}
	return history.DefaultDeadline
}

func idsOf(slots map[int]slot) (ids []uint64) {
	for _, s := range slots {
		ids = append(ids, s.id)
	}
	return ids
}

// Together calls do(0) to do(n-1), at most width at a time.
func Together(n, width int, do func(i int)) {
	var workers sync.WaitGroup
	for w := 0; w < width; w++ {
		workers.Add(1)
		go func(first int) {
			defer workers.Done()
			for i := first; i < n; i += width {
				do(i)
			}
		}(w)
	}
	workers.Wait()
}
