package load

import (
	"math/rand"
	"sync"

	"trellis/audit/history"
)

const (
	hotSlots = 8 // a quarter of all picks, so that clients race on these ids

	// An id is left alone after this many writes, or this many unknown outcomes. That bounds the
	// search for a linearization, which is exponential in the unknown writes to one id.
	maxWrites   = 40
	maxUnknowns = 3

	noFocus = -1
)

// slot is an id that clients are working on.
type slot struct {
	id       uint64
	vector   history.Key // the last one that was sent, whatever became of it
	stored   bool        // whether vector is set
	writes   int
	unknowns int
}

// pool chooses the ids and vectors to use. It only aims the clients: no check relies on it.
type pool struct {
	mu      sync.Mutex
	slots   []slot
	ids     []uint64 // every id ever used
	lastKey history.Key
	space   *history.Space
	focus   int // the region that draws extra traffic, or noFocus
}

func newPool(space *history.Space, rows, size int) *pool {
	p := &pool{lastKey: 1 << 32, space: space, focus: noFocus}
	for row := 0; row < rows; row++ {
		p.slots = append(p.slots, slot{id: uint64(row), vector: history.Key(row), stored: true})
		p.ids = append(p.ids, uint64(row))
	}
	for len(p.slots) < size {
		p.slots = append(p.slots, p.newSlot())
	}
	return p
}

func (p *pool) newSlot() slot {
	id := uint64(len(p.ids)+1) * 0x9e3779b97f4a7c15 // distinct, and spread over all 64 bits
	p.ids = append(p.ids, id)
	return slot{id: id}
}

// add makes n more slots, and returns them by their place.
func (p *pool) add(n int) map[int]slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	added := map[int]slot{}
	for ; n > 0; n-- {
		s := p.newSlot()
		added[len(p.slots)], p.slots = s, append(p.slots, s)
	}
	return added
}

func (p *pool) focusOn(region int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.focus = region
}

// newKey names a vector that nobody has used. Half are in the region in focus, if there is one.
func (p *pool) newKey() history.Key { return p.nextKey(rand.Intn(2) == 0) }

func (p *pool) keyInFocus() history.Key { return p.nextKey(true) }

func (p *pool) nextKey(focused bool) history.Key {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastKey++
	for focused && p.focus != noFocus && !p.space.InRegion(p.lastKey, p.focus) {
		p.lastKey++
	}
	return p.lastKey
}

// pick copies up to n distinct slots, by their place.
func (p *pool) pick(n int) map[int]slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	picked := map[int]slot{}
	for ; n > 0; n-- {
		at := rand.Intn(len(p.slots))
		if rand.Intn(4) == 0 {
			at = rand.Intn(hotSlots)
		}
		picked[at] = p.slots[at]
	}
	return picked
}

// pickRun copies n slots that are side by side. Imported rows that are still in their slots then have
// consecutive ids.
func (p *pool) pickRun(n int) map[int]slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	picked := map[int]slot{}
	for at := rand.Intn(len(p.slots) - n); len(picked) < n; at++ {
		picked[at] = p.slots[at]
	}
	return picked
}

// wrote notes the outcome of a write to the slot at a place.
func (p *pool) wrote(at int, kind history.Kind, item history.Item) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.slots[at]
	if s.id != item.ID || item.Outcome == history.Refused {
		return
	}
	s.writes++
	if kind == history.Upsert {
		s.vector, s.stored = item.Vector, true
	}
	if item.Outcome == history.Unknown {
		s.unknowns++
	}
	leaveDeleted := kind == history.Delete && rand.Intn(4) == 0
	if leaveDeleted || s.writes >= maxWrites || s.unknowns >= maxUnknowns {
		*s = p.newSlot()
	}
}
