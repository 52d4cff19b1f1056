package check

import (
	"fmt"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"trellis/audit/history"
)

// checkFresh is promise 3. No reply of any kind holds a vector whose delete or overwrite was saved
// before the search was sent, and each id's writes and gets are linearizable.
func checkFresh(r *run, v *Verdict) {
	hits, probes := 0, 0
	sightings := map[*write][]*history.Op{}
	for _, s := range r.searches {
		if s.target != nil && s.target.replaced < s.Sent && s.Error == "" {
			probes++
		}
		for _, w := range s.sources {
			hits++
			switch {
			case w == nil || w.outcome == history.Refused: // promises 5 and 8
			case w.replaced < s.Sent:
				v.breach("%s returned id %d from %s, after %s", s.Op, w.id, w, w.by)
			case !w.surelyHeld(s.Op):
				sightings[w] = append(sightings[w], s.Op)
			}
		}
	}
	v.figure("%d hits; %d searches for a vector that had been deleted or overwritten", hits, probes)

	alone := make([]porcupine.CheckResult, len(r.registers))
	withHits := make([]porcupine.CheckResult, len(r.registers))
	parallel(len(r.registers), func(i int) {
		alone[i] = r.registers[i].linearize(nil)
		withHits[i] = r.registers[i].linearize(sightings)
	})
	var inverted share
	example := ""
	for i, reg := range r.registers {
		if alone[i] != porcupine.Ok {
			v.breach("the history of id %d is not shown linearizable (%s):%s", reg.id, alone[i], reg)
		} else if inverted.add(withHits[i] != porcupine.Ok); withHits[i] != porcupine.Ok {
			example = fmt.Sprintf(", such as id %d", reg.id)
		}
	}
	v.figure("%d ids are linearizable; not so if hits on unconfirmed writes count as reads: %s%s", inverted.all, inverted, example)
}

// access is a step of the register model: a write of value, or a read that returned it.
type access struct {
	write bool
	value history.Print
}

var registerModel = porcupine.Model{
	Init: func() any { return history.Print(0) },
	Step: func(state, input, _ any) (bool, any) {
		a := input.(access)
		if a.write {
			return true, a.value
		}
		return state == a.value, state
	},
}

// linearize checks one id, counting the given searches as reads. A refused write is left out. An
// unknown one never returns, so it may take effect at any later time, or after all else.
func (r *register) linearize(sightings map[*write][]*history.Op) porcupine.CheckResult {
	var ops []porcupine.Operation
	seen := map[history.Print]bool{0: true}
	add := func(a access, from, to history.Time) {
		ops = append(ops, porcupine.Operation{Input: a, Call: int64(from), Return: int64(to)})
		seen[a.value] = true
	}
	for _, got := range r.reads {
		add(access{value: got.found}, got.op.Sent, got.op.Done)
	}
	for _, w := range r.writes {
		for _, op := range sightings[w] {
			add(access{value: w.print}, op.Sent, op.Done)
		}
		// An unknown upsert that nobody saw explains nothing, and would only widen the search.
		if w.outcome == history.Saved || w.outcome == history.Unknown && seen[w.print] {
			add(access{write: true, value: w.print}, w.sent, w.applied)
		}
	}
	return porcupine.CheckOperationsTimeout(registerModel, ops, time.Minute)
}

func (r *register) String() string {
	var text strings.Builder
	for _, w := range r.writes {
		fmt.Fprintf(&text, "\n        %s wrote %x", w, w.print)
	}
	for _, got := range r.reads {
		fmt.Fprintf(&text, "\n        %s read %x", got.op, got.found)
	}
	return text.String()
}
