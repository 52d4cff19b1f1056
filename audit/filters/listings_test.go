package filters

import (
	"testing"

	"trellis/audit/history"
)

// Three points are saved. Between the times 10 and 20 the second is overwritten, and the third deleted.
func TestListingsAndCountsAreJudgedByTheVersionsOfTheirTime(t *testing.T) {
	here, there := &history.Vector{1}, &history.Vector{2}
	var l Ledger
	for id := 0; id < 3; id++ {
		l.Send(l.NewID(), State{Vector: here}, 1)
		l.End(id, history.Saved, 2)
	}
	for id, state := range map[int]State{1: {Vector: there}, 2: {}} {
		l.Send(id, state, 10)
		l.End(id, history.Saved, 20)
	}
	at := func(sent history.Time) *Search {
		return &Search{Filter: Filter{JSON: object{}, Holds: Everything.Holds}, Sent: sent, Done: sent + 1}
	}
	a, b, moved, c := Point{ID: 0, Vector: here}, Point{ID: 1, Vector: here}, Point{ID: 1, Vector: there}, Point{ID: 2, Vector: here}
	for _, test := range []struct {
		name    string
		sent    history.Time
		points  []Point
		isWrong bool
	}{
		{"the old states during the writes", 15, []Point{a, b, c}, false},
		{"the new states during the writes", 15, []Point{a, moved}, false},
		{"a point lost as it moves", 15, []Point{a}, true},
		{"a point twice as it moves", 15, []Point{a, b, moved}, true},
		{"an old vector", 30, []Point{a, b}, true},
		{"a deleted point", 30, []Point{a, moved, c}, true},
		{"a wrong payload", 30, []Point{{0, here, Payload{Price: 1}}, moved}, true},
	} {
		if wrongs := l.JudgeListing(at(test.sent), test.points); len(wrongs) > 0 != test.isWrong {
			t.Errorf("%s: found %q", test.name, wrongs)
		}
	}
	for sent, want := range map[history.Time][2]int{5: {3, 3}, 15: {2, 3}, 30: {2, 2}} {
		if least, most := l.CountBounds(at(sent)); want != [2]int{least, most} {
			t.Errorf("a count at %d may be %d to %d", sent, least, most)
		}
	}
}
