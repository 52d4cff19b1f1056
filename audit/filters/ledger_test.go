package filters

import (
	"testing"

	"trellis/audit/history"
)

// Three points lie at distances 0, 1 and 4 from the query, and are red. The second is made blue between
// the times 10 and 20, and the filter asks for red.
func TestRepliesAreJudgedByTheVersionsOfTheirTime(t *testing.T) {
	red, blue := Payload{Colour: "red"}, Payload{Colour: "blue"}
	a, b, c := Hit{ID: 0}, Hit{ID: 1, Distance: 1}, Hit{ID: 2, Distance: 4}
	for _, test := range []struct {
		name    string
		outcome history.Outcome
		search  Search
		isWrong bool
	}{
		{"the old value during the change", history.Saved, Search{Sent: 15, K: 9, Hits: []Hit{a, b, c}}, false},
		{"the new value during the change", history.Saved, Search{Sent: 15, K: 9, Hits: []Hit{a, c}}, false},
		{"the old value after an unknown change", history.Unknown, Search{Sent: 30, K: 9, Hits: []Hit{a, b, c}}, false},
		{"a short partial reply", history.Saved, Search{Sent: 30, K: 9, Partial: true}, false},
		{"an approximate miss", history.Saved, Search{Sent: 5, K: 2, Hits: []Hit{a, c}}, false},
		{"the old value after the change", history.Saved, Search{Sent: 30, K: 9, Partial: true, Hits: []Hit{b}}, true},
		{"the new value before the change", history.Saved, Search{Sent: 5, K: 9, Hits: []Hit{a, c}}, true},
		{"the new value of a refused change", history.Refused, Search{Sent: 30, K: 9, Hits: []Hit{a, c}}, true},
		{"a payload that does not match", history.Saved, Search{Sent: 15, K: 9, Partial: true, WithPayload: true, Hits: []Hit{{1, 1, &blue}}}, true},
		{"a short full reply", history.Saved, Search{Sent: 30, K: 2, Hits: []Hit{a}}, true},
		{"an exact miss", history.Saved, Search{Sent: 5, K: 2, Exact: true, Hits: []Hit{a, c}}, true},
		{"a miss of the very vector", history.Saved, Search{Sent: 5, K: 2, Hits: []Hit{b, c}}, true},
		{"a wrong distance", history.Saved, Search{Sent: 5, K: 2, Hits: []Hit{a, {ID: 1, Distance: 2}}}, true},
		{"an id twice", history.Saved, Search{Sent: 5, K: 2, Hits: []Hit{a, a}}, true},
	} {
		var l Ledger
		for x := float32(0); x < 3; x++ {
			id := l.NewID()
			l.Send(id, State{&history.Vector{x}, red}, 1)
			l.End(id, history.Saved, 2)
		}
		l.Send(1, State{&history.Vector{1}, blue}, 10)
		l.End(1, test.outcome, 20)
		s := test.search
		s.Done, s.Filter.Holds = s.Sent+1, func(p *Payload) bool { return *p == red }
		if wrongs, _ := l.Judge(&s); len(wrongs) > 0 != test.isWrong {
			t.Errorf("%s: found %q", test.name, wrongs)
		}
	}
}
