package check

import (
	"fmt"
	"math"
	"sort"
	"strings"

	"trellis/audit/history"
	"trellis/audit/parallel"
)

// write is an upsert or a delete of one id, and what the history proves about when it was in force.
type write struct {
	op        *history.Op // nil for the id's state when the run began
	id        uint64
	outcome   history.Outcome
	key       history.Key
	vector    *history.Vector // nil for a delete
	print     history.Print   // zero for a delete, like a get of an absent id
	partition int             // where it was saved
	sightings []read          // the gets that showed it, in the order sent

	sent     history.Time // it had no effect before this
	applied  history.Time // it had taken effect by this time: when it was saved, or a get showed it
	held     history.Time // from applied until this, it was certainly the id's value
	replaced history.Time // by this time a later write had been saved
	by       *write       // that later write
	gone     *history.Op  // the first get to show that something else had followed it
}

// surelyHeld reports whether w was the id's value all through op.
func (w *write) surelyHeld(op *history.Op) bool { return w.applied < op.Sent && op.Done < w.held }

// maybeHeld reports whether w can have been the id's value at some moment of op.
func (w *write) maybeHeld(op *history.Op) bool {
	return w.outcome != history.Refused && w.sent <= op.Done && op.Sent <= w.replaced
}

// shownGone reports whether a get had shown something later than w before op was sent.
func (w *write) shownGone(op *history.Op) bool { return w.gone != nil && w.gone.Done < op.Sent }

func (w *write) String() string {
	if w.op == nil {
		return "its first state"
	}
	return fmt.Sprintf("%s (%s, vector %d, partition %d)", w.op, w.outcome, w.key, w.partition)
}

// read is what one get, or one hit of a search, showed for one id.
type read struct {
	op        *history.Op
	found     history.Print
	partition int
}

// register is all that was done to one id.
type register struct {
	id       uint64
	writes   []*write     // in the order sent, after the first state
	forfeit  history.Time // if not zero, a write to it may have been lost at this time, with two disks
	reads    []read       // by gets
	unjudged []read       // by gets, from then on
	hits     []read       // by searches, where a write was under way
}

// holding returns the upsert that stored a vector. No id is sent the same vector twice.
func (r *register) holding(key history.Key) *write {
	for _, w := range r.writes {
		if w.vector != nil && w.key == key {
			return w
		}
	}
	return nil
}

// explain finds the write behind something that op saw: one that may have been in force if there
// is any, else the last that fits at all, else nil.
func (r *register) explain(op *history.Op, fits func(*write) bool) (best *write) {
	for _, w := range r.writes {
		if !fits(w) {
			continue
		}
		if w.maybeHeld(op) && !w.shownGone(op) {
			return w
		}
		if best == nil || w.sent <= op.Done && !best.maybeHeld(op) {
			best = w
		}
	}
	return best
}

// around lists the writes nearest in time to op, as evidence.
func (r *register) around(op *history.Op) string {
	end := sort.Search(len(r.writes), func(i int) bool { return r.writes[i].sent > op.Done })
	var text strings.Builder
	for i, w := range r.writes {
		if end-4 <= i && i <= end {
			fmt.Fprintf(&text, "\n        %s", w)
		}
	}
	return text.String()
}

// search is a search that got a reply, or an error.
type search struct {
	*history.Op
	form    history.Form
	asked   history.Vector
	sources []*write // for each hit, the write whose vector is at that distance, or nil
	target  *write   // what an own or noisy search looked for
	truth   *truth   // set if the search is fresh or short
}

// collection is the history of one collection, arranged by id.
type collection struct {
	name       string
	registers  map[uint64]*register
	searches   []*search
	exports    []*history.Op
	counts     []*history.Op
	listings   []*history.Op
	partitions map[int]bool // those that its writes and gets have named
}

func index(h *history.History, setup history.Collection) *collection {
	space := history.NewSpace(h.Setup.Seed)
	space.Form = h.Setup.Form
	c := &collection{name: setup.Name, registers: map[uint64]*register{}, partitions: map[int]bool{}}
	for id := uint64(0); id < uint64(setup.Rows); id++ {
		c.register(id).writes[0].store(space, history.Key(id))
	}
	for _, op := range h.Ops {
		if op.Collection == c.name {
			c.add(space, op)
		}
	}
	for _, op := range c.exports {
		for _, item := range op.Items {
			c.register(item.ID)
		}
	}
	for _, r := range c.registers {
		r.deduceDespite(h.Faults)
	}
	parallel.OnEachCore(len(c.searches), func(i int) { c.trace(space, c.searches[i]) })
	c.noteHits()
	c.findTruths()
	return c
}

// noteHits makes reads of the hits that tell which value an id had when it could have had another.
func (c *collection) noteHits() {
	for _, s := range c.searches {
		for i, w := range s.sources {
			if w == nil || w.surelyHeld(s.Op) || !w.maybeHeld(s.Op) || c.registers[w.id].forfeited(s.Op) {
				continue
			}
			r := c.registers[w.id]
			rival := r.explain(s.Op, func(other *write) bool { return other != w && s.fits(i, other) })
			if rival == nil || !rival.maybeHeld(s.Op) {
				r.hits = append(r.hits, read{op: s.Op, found: w.print})
			}
		}
	}
}

// readBack returns how many ids the read-back found.
func (c *collection) readBack() (live int) {
	for _, r := range c.registers {
		if got := r.lastRead(); got != nil && got.found != 0 {
			live++
		}
	}
	return live
}

func (c *collection) register(id uint64) *register {
	if c.registers[id] == nil {
		first := &write{id: id, outcome: history.Saved, partition: history.NoPartition, sent: -2, applied: -1}
		c.registers[id] = &register{id: id, writes: []*write{first}}
	}
	return c.registers[id]
}

func (w *write) store(space *history.Space, key history.Key) {
	vector := space.Vector(key)
	w.key, w.vector, w.print = key, &vector, history.PrintOf(vector[:])
}

func (c *collection) add(space *history.Space, op *history.Op) {
	switch op.Kind {
	case history.Search:
		c.searches = append(c.searches, &search{Op: op})
	case history.Count:
		c.counts = append(c.counts, op)
	case history.List:
		c.listings = append(c.listings, op)
	case history.Export:
		c.exports = append(c.exports, op)
		return
	}
	for _, item := range op.Items {
		r := c.register(item.ID)
		if op.Kind == history.Get {
			if op.Error == "" {
				r.reads = append(r.reads, read{op, item.Found, item.Partition})
			}
			if item.Found != 0 {
				c.partitions[item.Partition] = true
			}
			continue
		}
		w := &write{op: op, id: item.ID, outcome: item.Outcome, partition: item.Partition, sent: op.Sent, applied: history.Never}
		if item.Outcome == history.Saved {
			w.applied, c.partitions[item.Partition] = op.Done, true
		}
		if op.Kind == history.Upsert {
			w.store(space, item.Vector)
		}
		r.writes = append(r.writes, w)
	}
}

// deduce works out when each write was in force.
func (r *register) deduce() {
	lastGot := map[*write]history.Time{}
	for _, got := range r.reads {
		for _, w := range r.writes {
			if got.found == 0 || w.print != got.found || w.outcome == history.Refused {
				continue
			}
			if w.sent < got.op.Done && got.op.Done < w.applied {
				w.applied = got.op.Done
			}
			if len(w.sightings) == 0 && (w.outcome == history.Unknown || w.op == nil) {
				w.partition = got.partition
			}
			w.sightings = append(w.sightings, got)
			lastGot[w] = got.op.Sent // reads are in the order sent
		}
	}
	for _, w := range r.writes {
		w.held, w.replaced = history.Never, history.Never
		for _, other := range r.writes {
			if other == w || other.outcome == history.Refused {
				continue
			}
			if mayFollow := other.applied >= w.sent; mayFollow && other.sent < w.held {
				w.held = other.sent
			}
			if other.outcome == history.Saved && other.sent > w.applied && other.applied < w.replaced {
				w.replaced, w.by = other.applied, other
			}
		}
		for _, got := range r.reads {
			if got.found != w.print && got.op.Sent > w.applied && (w.gone == nil || got.op.Done < w.gone.Done) {
				w.gone = got.op
			}
		}
		// A vector that has been replaced never comes back, so it was held until its last get.
		if got, ok := lastGot[w]; ok && got > w.held && got <= w.replaced {
			w.held = got
		}
	}
}

// trace ties a search's target and hits to the writes that stored them.
func (c *collection) trace(space *history.Space, s *search) {
	s.form, s.asked = space.Form, space.Asked(s.Query)
	if r := c.registers[s.Query.Target]; r != nil && s.form.FindsOwn() && (s.Query.Aim == history.Own || s.Query.Aim == history.Noisy) {
		s.target = r.holding(s.Query.Vector)
	}
	s.sources = make([]*write, len(s.Query.Hits))
	for i, hit := range s.Query.Hits {
		if r := c.registers[hit.ID]; r != nil {
			s.sources[i] = r.explain(s.Op, func(w *write) bool { return s.fits(i, w) })
		}
	}
}

// fits reports whether a hit is at the distance of w's vector.
func (s *search) fits(hit int, w *write) bool {
	return w.vector != nil && s.isAt(s.Query.Hits[hit].Distance, w.vector)
}

// distance is that of a vector from the query.
func (s *search) distance(v *history.Vector) float32 {
	if s.form.Euclidean() {
		return s.asked.Distance(v)
	}
	exact, _ := s.form.Measure(s.asked[:], v[:])
	return float32(exact)
}

// isAt reports whether a distance in a reply is that of a vector, but for rounding.
func (s *search) isAt(distance float32, v *history.Vector) bool {
	if s.form.Euclidean() {
		return alike(distance, s.asked.Distance(v))
	}
	exact, rounding := s.form.Measure(s.asked[:], v[:])
	return math.Abs(float64(distance)-exact) <= rounding
}

// alike reports whether two distances differ by no more than rounding.
func alike(a, b float32) bool { return math.Abs(float64(a-b)) <= 1e-5*float64(b)+1e-9 }
