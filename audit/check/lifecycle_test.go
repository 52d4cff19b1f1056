package check

import (
	"math/rand"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	. "trellis/audit/history"
)

const (
	anID      = FirstWrittenID + 1
	anotherID = FirstWrittenID + 2
	noReply   = 0
)

// script writes the calls on one name, one after another, each with the reply that a test chooses.
type script struct {
	calls []*Call
	space *Space
	now   Time
}

func (s *script) add(call Call) *Call {
	call.Collection, call.Sent, call.Done = "t", s.now, s.now+time.Millisecond
	s.calls, s.now = append(s.calls, &call), s.now+2*time.Millisecond
	return &call
}

func (s *script) create(tag Tag, dim, status int) *Call {
	return s.add(Call{Kind: Create, Tag: tag, Dim: dim, Status: status})
}

func (s *script) importRows(tag Tag, status int) *Call {
	return s.add(Call{Kind: Import, Tag: tag, Dim: 8, Rows: 100, Status: status})
}

func (s *script) drop(tag Tag) *Call { return s.add(Call{Kind: Drop, Tag: tag, Dim: 8, Status: 200}) }
func (s *script) describe(tag Tag) *Call {
	return s.add(Call{Kind: Describe, Tag: tag, Dim: 8, Status: 200})
}

func (s *script) fail(kind Kind, status int) *Call { return s.add(Call{Kind: kind, Status: status}) }

func (s *script) upsert(id uint64, outcome Outcome) *Call {
	return s.add(Call{Kind: Upsert, ID: id, Dim: 8, Status: 200, Outcome: outcome})
}

func (s *script) delete(id uint64, outcome Outcome) {
	s.add(Call{Kind: Delete, ID: id, Status: 200, Outcome: outcome})
}

// get shows an id with the vector of a key, or as absent if that is zero.
func (s *script) get(id uint64, key Key) *Call {
	item := Item{ID: id}
	if vector := s.space.Vector(key); key != 0 {
		item.Found = PrintOf(vector[:8])
	}
	return s.add(Call{Kind: Get, Status: 200, Items: []Item{item}})
}

func (s *script) finds(id uint64) *Call  { return s.get(id, Key(id)) }
func (s *script) misses(id uint64) *Call { return s.get(id, 0) }

// search is for an id's vector. The reply is full, and holds that id or nothing.
func (s *script) search(id uint64, found bool) *Call {
	call := s.add(Call{Kind: Search, ID: id, Dim: 8, Status: 200})
	if found {
		call.Hits = []Hit{{ID: id}}
	}
	return call
}

func (s *script) list(ids ...uint64) {
	s.add(Call{Kind: List, Status: 200, Page: &Page{From: FirstWrittenID, Through: 1 << 63, IDs: ids}})
}

func (s *script) recreate(dim int) {
	s.drop(1)
	s.create(2, dim, 200)
}

// verdictOn judges a script that begins with instance 1, of dim 8, in which anID is saved.
func verdictOn(tell func(*script)) Verdict {
	s := &script{space: NewSpace(1)}
	s.create(1, 8, 200)
	s.upsert(anID, Saved)
	tell(s)
	var v Verdict
	checkLifeCycles(&run{History: &History{Setup: Setup{Seed: 1}, Calls: s.calls}}, &v)
	return v
}

var honestLifeCycles = map[string]func(*script){
	"plain use": func(s *script) {
		s.finds(anID)
		s.search(anID, true)
		s.list(anID)
		s.create(9, 8, http.StatusConflict)
		s.fail(Search, http.StatusBadRequest).Dim = 12
		s.drop(1)
		s.fail(Get, http.StatusNotFound)
		s.fail(Drop, http.StatusNotFound)
		s.fail(Catalog, 200)
		s.importRows(2, 200)
		s.misses(anID)
		s.get(7, Tag(2).Row(7))
	},
	"a write that races a drop, and goes with it": func(s *script) {
		write := s.upsert(anotherID, Saved)
		s.recreate(8)
		write.Done = s.now
		s.now++
		s.misses(anotherID)
	},
	"a write that races a drop, and lands in the next collection": func(s *script) {
		write := s.upsert(anotherID, Saved)
		s.recreate(8)
		write.Done = s.now
		s.finds(anotherID)
	},
	"an unknown drop that never happens": func(s *script) {
		s.fail(Drop, http.StatusGatewayTimeout)
		s.finds(anID)
	},
	"a drop that ends in 503, and much later removes the next collection": func(s *script) {
		s.fail(Drop, http.StatusServiceUnavailable)
		s.recreate(8)
		s.upsert(anotherID, Saved)
		s.fail(Get, http.StatusNotFound)
	},
	"an unknown create that happens after the next drop": func(s *script) {
		s.create(2, 8, noReply)
		s.drop(1)
		s.describe(2)
	},
	"an unknown upsert that happens in the next collection": func(s *script) {
		s.upsert(anotherID, Unknown)
		s.recreate(8)
		s.misses(anotherID)
		s.finds(anotherID)
	},
	"a name that is held by an import which has yet to appear": func(s *script) {
		s.drop(1)
		s.importRows(2, noReply)
		s.create(3, 8, http.StatusConflict)
		s.fail(Get, http.StatusNotFound)
	},
	"a server that cannot tell, and says so": func(s *script) {
		s.drop(1)
		s.search(anID, false).Partial = true
		s.upsert(anotherID, Refused)
		s.fail(Get, http.StatusServiceUnavailable)
	},
	"a search that lacks an id whose upsert is unacknowledged": func(s *script) {
		s.upsert(anotherID, Unknown)
		s.search(anotherID, true)
		s.search(anotherID, false)
	},
}

var doctoredLifeCycles = []struct {
	name, kind string
	tell       func(*script)
}{
	{"a get after a drop", staleAnswer, func(s *script) { s.drop(1); s.finds(anID) }},
	{"an empty full reply after a drop", staleAnswer, func(s *script) { s.drop(1); s.search(anotherID, false) }},
	{"a description of the earlier collection", staleAnswer, func(s *script) { s.recreate(8); s.describe(1) }},
	{"a catalog that lacks the collection", staleAnswer, func(s *script) { s.fail(Catalog, 200) }},
	{"a row of the earlier import", staleAnswer, func(s *script) {
		s.drop(1)
		s.importRows(2, 200)
		s.drop(2)
		s.importRows(3, 200)
		s.get(7, Tag(2).Row(7))
	}},
	{"an import that appears without its rows", staleAnswer, func(s *script) { s.drop(1); s.importRows(2, 200); s.misses(7) }},
	{"a collection that is back after an unknown drop was seen", staleAnswer, func(s *script) {
		s.fail(Drop, noReply)
		s.fail(Get, http.StatusNotFound)
		s.describe(1)
	}},
	{"an unknown create that happens twice", staleAnswer, func(s *script) {
		s.drop(1)
		s.create(2, 8, noReply)
		s.drop(2)
		s.describe(2)
	}},
	{"a create that was refused, and happened", staleAnswer, func(s *script) {
		s.create(2, 8, http.StatusConflict)
		s.drop(1)
		s.describe(2)
	}},

	{"a get of a dropped id in the next collection", revivedID, func(s *script) { s.recreate(8); s.finds(anID) }},
	{"a dropped id in a full reply", revivedID, func(s *script) { s.recreate(8); s.search(anID, true) }},
	{"a dropped id in a partial reply", revivedID, func(s *script) { s.recreate(8); s.search(anID, true).Partial = true }},
	{"a dropped id in a listing", revivedID, func(s *script) { s.recreate(8); s.list(anID) }},
	{"a deleted id in a listing", revivedID, func(s *script) { s.delete(anID, Saved); s.list(anID) }},
	{"a refused upsert that appears", revivedID, func(s *script) { s.upsert(anotherID, Refused); s.finds(anotherID) }},
	{"an unknown upsert that happens in two collections", revivedID, func(s *script) {
		s.upsert(anotherID, Unknown)
		s.finds(anotherID)
		s.recreate(8)
		s.finds(anotherID)
	}},

	{"a save after a drop", staleSave, func(s *script) { s.drop(1); s.upsert(anotherID, Saved) }},
	{"a save with the earlier dim", staleSave, func(s *script) { s.recreate(12); s.upsert(anotherID, Saved) }},

	{"a save into the earlier collection of the same dim", lostWrite, func(s *script) {
		s.recreate(8)
		s.upsert(anotherID, Saved)
		s.misses(anotherID)
	}},
	{"a saved id that a full search lacks", lostWrite, func(s *script) { s.search(anID, false) }},
	{"a saved id that a listing lacks", lostWrite, func(s *script) { s.list() }},
	{"a loss that an unknown drop explains only with a create", lostWrite, func(s *script) { s.fail(Drop, noReply); s.misses(anID) }},
	{"a loss from a collection that is then shown to live on", lostWrite, func(s *script) {
		s.fail(Drop, noReply)
		s.create(2, 8, noReply)
		s.misses(anID)
		s.describe(1)
	}},

	{"a 404 after a create", falseNotFound, func(s *script) { s.fail(Search, http.StatusNotFound) }},
	{"a 404 after an import", falseNotFound, func(s *script) { s.drop(1); s.importRows(2, 200); s.fail(Get, http.StatusNotFound) }},
	{"an unknown drop that happens twice", falseNotFound, func(s *script) {
		s.fail(Drop, noReply)
		s.create(2, 8, 200)
		s.fail(Get, http.StatusNotFound)
	}},

	{"a 400 by the earlier dim", staleSchema, func(s *script) { s.recreate(12); s.fail(Upsert, http.StatusBadRequest).Dim = 12 }},
	{"a 400 by the dim of a dropped collection", staleSchema, func(s *script) { s.drop(1); s.fail(Search, http.StatusBadRequest).Dim = 12 }},

	{"two creates of one name", wrongChange, func(s *script) { s.create(2, 8, 200); s.describe(2) }},
	{"a 409 for a name that is free", wrongChange, func(s *script) { s.drop(1); s.create(2, 8, http.StatusConflict) }},
	{"two drops of one collection at once", wrongChange, func(s *script) {
		first := s.drop(1)
		first.Done = s.drop(1).Done
	}},
	{"a drop of the earlier collection", wrongChange, func(s *script) { s.recreate(8); s.drop(1) }},

	{"a vector that nobody sent", invalidReply, func(s *script) { s.get(anID, 5) }},
	{"a 400 for a valid get", invalidReply, func(s *script) { s.fail(Get, http.StatusBadRequest) }},
}

func TestHonestLifeCyclesPass(t *testing.T) {
	for name, tell := range honestLifeCycles {
		if v := verdictOn(tell); len(v.Breaches) > 0 {
			t.Errorf("%s:\n%s", name, text(Report{v}))
		}
	}
}

func TestDoctoredLifeCyclesAreRejected(t *testing.T) {
	for _, c := range doctoredLifeCycles {
		if v := verdictOn(c.tell); len(v.Breaches) != 1 || !strings.HasPrefix(v.Breaches[0], c.kind) {
			t.Errorf("%s should be one breach, %q:\n%s", c.name, c.kind, text(Report{v}))
		}
	}
}

// randomClaims returns claims that were true one after another, with calls that overlap, and perhaps
// one of them spoiled.
func randomClaims(random *rand.Rand) (claims []claim) {
	state := nameState{meaning: noCollection}
	for step := 0; step < 14; step++ {
		at := Time(10 * step)
		c := claim{call: &Call{Sent: at - Time(random.Intn(30)), Done: at + Time(random.Intn(30))}, meant: state.meaning | meanings(random.Intn(8)&random.Intn(8))}
		switch choice := random.Intn(6); {
		case choice < 2:
			c.becomes = only(random.Intn(3))
		case choice < 3:
			c.id = stores + bearing(random.Intn(2))
		case choice < 5:
			c.id = shown(state.holds)
		}
		if c.changesState() && random.Intn(3) == 0 {
			c.call.Outcome = Unknown
		}
		if c.call.Outcome != Unknown || random.Intn(2) == 0 {
			state, _ = c.apply(state)
		}
		claims = append(claims, c)
	}
	for spoiled := random.Intn(4); spoiled > 0; spoiled-- {
		claims[random.Intn(len(claims))].meant = only(random.Intn(3))
	}
	return claims
}

func TestTheSweepAgreesWithPorcupine(t *testing.T) {
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{nameState{meaning: noCollection}} },
		Step: func(before, input, _ any) (states []any) {
			c := input.(claim)
			if after, ok := c.apply(before.(nameState)); ok {
				states = append(states, after)
			}
			if c.call.Undecided() {
				states = append(states, before)
			}
			return states
		},
	}
	random := rand.New(rand.NewSource(1))
	var accepted share
	for round := 0; round < 5000; round++ {
		claims := randomClaims(random)
		var ops []porcupine.Operation
		for _, c := range claims {
			op := porcupine.Operation{Input: c, Call: int64(c.call.Sent), Return: int64(c.call.Done)}
			if c.call.Undecided() {
				op.Return = int64(Never)
			}
			ops = append(ops, op)
		}
		want := porcupine.CheckOperations(model.ToModel(), ops)
		if got := len(newTimeline(claims).unexplained(claims, 1)) == 0; got != want {
			t.Fatalf("round %d: Porcupine says %t, and the sweep %t", round, want, got)
		}
		accepted.add(want)
	}
	if accepted.atMost(0.2) || !accepted.atMost(0.8) {
		t.Errorf("the histories are too one-sided to compare anything: %s were linearizable", accepted)
	}
}
