package load

import (
	"context"
	"math/rand"
	"sync"
	"time"

	"trellis/audit/history"
	"trellis/audit/parallel"
)

const (
	maxInFlight = 2000
	maxLooks    = 16 // at one write that is under way

	countsPerSecond = 20

	// Half of the searches get a long deadline, so that even a starved host gives full replies
	// to check.
	longDeadline = time.Second
)

// Load is the clients of one collection.
type Load struct {
	Client
	pool *pool
	rows int // the ids below this were imported

	// OtherKs are asked for, in place of K, by half of the searches for fresh and for old vectors.
	OtherKs []int

	// Patience is how long a sweep keeps trying each get.
	Patience time.Duration
}

// New prepares clients for a collection that begins with the given number of rows.
func New(client Client, rows int) *Load {
	// Two writes in three are upserts, so a pool half as large again keeps the count steady.
	return &Load{Client: client, pool: newPool(client.Space, rows, 1000+rows*3/2), rows: rows, Patience: time.Minute}
}

// Run keeps the clients at their tasks until ctx is done.
func (l *Load) Run(ctx context.Context, perSecond float64) { atRandomTimes(ctx, perSecond, l.task) }

// KeepCounting asks for the count until ctx is done, often enough to catch a server that has just started.
func (l *Load) KeepCounting(ctx context.Context) { atRandomTimes(ctx, countsPerSecond, l.Count) }

// atRandomTimes starts tasks, however slowly earlier ones end, until ctx is done. It returns when
// the last has ended.
func atRandomTimes(ctx context.Context, perSecond float64, task func()) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	inFlight := make(chan struct{}, maxInFlight)
	for next := time.Now(); perSecond > 0 && ctx.Err() == nil; time.Sleep(time.Until(next)) {
		next = next.Add(time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)))
		select {
		case inFlight <- struct{}{}:
			tasks.Add(1)
			go func() {
				defer tasks.Done()
				task()
				<-inFlight
			}()
		default:
		}
	}
}

func (l *Load) task() {
	switch n := rand.Intn(100); {
	case n < 10:
		l.write(history.Upsert)
	case n < 15:
		l.write(history.Delete)
	case n < 25:
		l.Get(idsOf(l.pool.pick(1 + rand.Intn(3))))
	case n == 25:
		l.Count()
	case n < 40:
		l.revisit()
	default:
		l.Ask(0, anyDeadline())
	}
}

// Ask searches for a vector that was never stored. A beam of zero is the default one.
func (l *Load) Ask(beam int, deadline time.Duration) *history.Op {
	return l.Search(history.Query{Aim: history.Fresh, Vector: l.pool.newKey(), Beam: beam, OtherK: l.anyK(), Deadline: deadline})
}

func (l *Load) anyK() int {
	if len(l.OtherKs) == 0 || rand.Intn(2) == 0 {
		return 0
	}
	return l.OtherKs[rand.Intn(len(l.OtherKs))]
}

// Burst inserts so many new ids at once, and deletes a few old ones. It returns how many were saved.
func (l *Load) Burst(ids int) (saved int) {
	saved = len(l.Insert(ids))
	slots := l.pool.pickRun(1 + ids/10)
	l.note(slots, l.Delete(idsOf(slots)))
	return saved
}

// Insert writes so many new ids at once, and returns the partition of each that was saved.
func (l *Load) Insert(ids int) (partitions []int) {
	slots := l.pool.add(ids)
	items := itemsOf(idsOf(slots))
	for i := range items {
		items[i].Vector = l.pool.newKey()
	}
	op := l.Upsert(items)
	l.note(slots, op)
	for _, item := range op.Items {
		if item.Outcome == history.Saved {
			partitions = append(partitions, item.Partition)
		}
	}
	return partitions
}

// IDs returns how many ids the clients have used or may use. No task may be running.
func (l *Load) IDs() int { return len(l.pool.ids) }

// write changes a few ids, and at once looks for what it wrote and for what it replaced.
func (l *Load) write(kind history.Kind) {
	before := l.pool.pick(1 + rand.Intn(3))
	ids := idsOf(before)
	var op *history.Op
	if kind == history.Upsert {
		op = l.upsertWatched(before)
	} else {
		op = l.Delete(ids)
	}
	l.note(before, op)

	looks := []func(){func() { l.Get(ids) }}
	seek := func(aim history.Aim, id uint64, vector history.Key) {
		looks = append(looks, func() { l.seek(aim, id, vector) })
	}
	for _, old := range before {
		for _, item := range op.Items {
			if item.ID != old.id {
				continue
			}
			if old.stored {
				seek(history.Own, old.id, old.vector)
			}
			if kind == history.Upsert {
				seek(history.Own, item.ID, item.Vector)
				seek(history.Noisy, item.ID, item.Vector)
			}
		}
	}
	parallel.AtMost(len(looks), len(looks), func(i int) { looks[i]() })
}

// note tells the pool what became of a write to some of its slots.
func (l *Load) note(slots map[int]slot, op *history.Op) {
	for at, s := range slots {
		for _, item := range op.Items {
			if item.ID == s.id {
				l.pool.wrote(at, op.Kind, item)
			}
		}
	}
}

// upsertWatched writes new vectors. While that is under way it keeps reading one of the ids, by its
// new vector, its old one and a get, since that is when replicas may disagree.
func (l *Load) upsertWatched(slots map[int]slot) *history.Op {
	olds, items := l.newVectors(slots)
	old, vector := olds[0], items[0].Vector
	written := make(chan *history.Op, 1)
	go func() { written <- l.Upsert(items) }()
	for look := 0; look < maxLooks && len(written) == 0; look++ {
		switch n := rand.Intn(5); {
		case n == 0:
			l.Get([]uint64{old.id})
		case n <= 2 && old.stored:
			l.seek(history.Own, old.id, old.vector)
		default:
			l.seek(history.Own, old.id, vector)
		}
		time.Sleep(time.Duration(look*look) * time.Millisecond / 4) // so that the looks span a stalled write
	}
	return <-written
}

// newVectors gives most ids a vector unrelated to the last, and so mostly in another partition.
// Some are outliers, some are the duplicate of the one before, and some are right beside the id's last.
func (l *Load) newVectors(slots map[int]slot) (olds []slot, items []history.Item) {
	for _, s := range slots {
		olds, items = append(olds, s), append(items, history.Item{ID: s.id})
	}
	for i := range items {
		switch n := rand.Intn(20); {
		case n == 0:
			items[i].Vector = l.pool.newKey().Outlier()
		case n <= 2 && i > 0:
			items[i].Vector = items[i-1].Vector
		case n >= 17 && olds[i].stored:
			items[i].Vector = olds[i].vector.Nudged(l.pool.newKey())
		default:
			items[i].Vector = l.pool.newKey()
		}
	}
	return olds, items
}

// revisit searches for a vector that was written, and perhaps deleted, some time ago.
func (l *Load) revisit() {
	aim := history.Own
	if rand.Intn(4) == 0 {
		aim = history.Noisy
	}
	for _, s := range l.pool.pick(1) {
		if s.stored && aim == history.Own {
			l.Search(history.Query{Aim: aim, Target: s.id, Vector: s.vector, OtherK: l.anyK(), Deadline: anyDeadline()})
		} else if s.stored {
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
