package check

// This file decides whether claims about one name are linearizable. It sweeps through time, and keeps
// every state that some order of the claims so far can have reached. Porcupine would give the same
// verdict, and a test compares the two. The sweep also names the claim at fault, and can go on past it.

import (
	"math/bits"
	"sort"

	"trellis/audit/history"
)

// meanings is a set of what a name may mean: bit 0 for no collection, and bit i for instance i.
type meanings uint64

const (
	noCollection = meanings(1)
	anything     = ^meanings(0)
)

func only(instance int) meanings { return 1 << instance }

// bearing is what a claim has to do with the one id that is being checked.
type bearing uint8

const (
	unrelated bearing = iota
	showsPresent
	showsAbsent
	stores
	removes
)

// claim says that at some moment of a call the name had one of some meanings, and what happened then.
// If the call is undecided, that moment may be at any later time, or never.
type claim struct {
	call    *history.Call
	meant   meanings
	becomes meanings // the one meaning that the name has afterwards, or zero if it keeps its own
	id      bearing
	excused bool // it has been reported already, and is left out
}

// nameState is what the name means, and whether that collection holds the id.
type nameState struct {
	meaning meanings
	holds   bool
}

func (c *claim) changesState() bool { return c.becomes != 0 || c.id >= stores }

// apply returns the state after the claim, and whether the claim is true of the state before.
func (c *claim) apply(s nameState) (nameState, bool) {
	ok := s.meaning&c.meant != 0 && (c.id != showsPresent || s.holds) && (c.id != showsAbsent || !s.holds)
	switch {
	case c.becomes != 0:
		s = nameState{meaning: c.becomes}
	case c.id >= stores:
		s.holds = c.id == stores
	}
	return s, ok
}

// timeline is the beginnings and ends of some claims, in order of time.
type timeline []event

type event struct {
	at    history.Time
	claim int
	ends  bool
}

func newTimeline(claims []claim) (events timeline) {
	for i, c := range claims {
		if events = append(events, event{c.call.Sent, i, false}); !c.call.Undecided() {
			events = append(events, event{c.call.Done, i, true})
		}
	}
	sort.SliceStable(events, func(i, j int) bool {
		return events[i].at < events[j].at || events[i].at == events[j].at && !events[i].ends && events[j].ends
	})
	return events
}

// prefix stands for all the partial orders that reach one state, with the same open claims placed.
type prefix struct {
	state  nameState
	placed uint64 // a bit for each slot
}

// sweep holds the claims that have begun and not ended, each in a slot.
type sweep struct {
	slots          [64]*claim
	reads, changes uint64 // the slots in use
}

// unexplained returns the claims that no order makes true, up to a limit. Each is then left out, but an
// acknowledged change of the name still takes effect, or all that follows it would be blamed too.
func (events timeline) unexplained(claims []claim, limit int) (faulty []int) {
	var s sweep
	slotOf := make([]uint8, len(claims))
	prefixes := []prefix{{state: nameState{meaning: noCollection}}}
	for _, e := range events {
		c := &claims[e.claim]
		if c.excused || c.call.Undecided() && !c.changesState() {
			continue
		}
		if !e.ends {
			slotOf[e.claim] = s.open(c)
			for i := range prefixes {
				prefixes[i] = s.placeReads(prefixes[i])
			}
			continue
		}
		bit := uint64(1) << slotOf[e.claim]
		if next := s.extend(prefixes, bit); len(next) > 0 {
			prefixes = next
		} else if faulty = append(faulty, e.claim); len(faulty) == limit {
			break
		} else if c.becomes != 0 {
			for i := range prefixes {
				prefixes[i].state, _ = c.apply(prefixes[i].state)
				prefixes[i] = s.placeReads(prefixes[i])
			}
		}
		s.reads, s.changes = s.reads&^bit, s.changes&^bit
		for i := range prefixes {
			prefixes[i].placed &^= bit
		}
	}
	return faulty
}

// open gives a claim a free slot. The clients wait for each reply, so they cannot fill all 64.
func (s *sweep) open(c *claim) uint8 {
	slot := bits.TrailingZeros64(^(s.reads | s.changes))
	if s.slots[slot] = c; c.changesState() {
		s.changes |= 1 << slot
	} else {
		s.reads |= 1 << slot
	}
	return uint8(slot)
}

// placeReads places every open read that is true now. A read changes nothing, so waiting cannot help.
func (s *sweep) placeReads(o prefix) prefix {
	for left := s.reads &^ o.placed; left != 0; left &= left - 1 {
		slot := bits.TrailingZeros64(left)
		if _, ok := s.slots[slot].apply(o.state); ok {
			o.placed |= 1 << slot
		}
	}
	return o
}

// extend returns every way to place the claim in one slot, after any open changes. It goes no further
// than that claim, since the other changes can as well be placed later.
func (s *sweep) extend(prefixes []prefix, bit uint64) (extended []prefix) {
	if len(prefixes) == 1 && prefixes[0].placed&bit != 0 { // by far the most common case
		return prefixes
	}
	seen := map[prefix]bool{}
	var visit func(prefix)
	visit = func(o prefix) {
		if seen[o] {
			return
		}
		if seen[o] = true; o.placed&bit != 0 {
			extended = append(extended, o)
			return
		}
		for left := s.changes &^ o.placed; left != 0; left &= left - 1 {
			slot := bits.TrailingZeros64(left)
			if state, ok := s.slots[slot].apply(o.state); ok {
				visit(s.placeReads(prefix{state, o.placed | 1<<slot}))
			}
		}
	}
	for _, o := range prefixes {
		visit(o)
	}
	return s.withoutDominated(extended)
}

// withoutDominated drops each prefix that has used up more undecided calls than another which is
// otherwise as good. Those calls need never happen, so the other can do all that it can.
func (s *sweep) withoutDominated(prefixes []prefix) (kept []prefix) {
	var optional uint64
	for left := s.changes; left != 0; left &= left - 1 {
		if slot := bits.TrailingZeros64(left); s.slots[slot].call.Undecided() {
			optional |= 1 << slot
		}
	}
next:
	for _, a := range prefixes {
		for _, b := range prefixes {
			onlyA, onlyB := a.placed&^b.placed, b.placed&^a.placed
			if a != b && a.state == b.state && onlyA&^optional == 0 && onlyB&^s.reads == 0 {
				continue next
			}
		}
		kept = append(kept, a)
	}
	return kept
}
