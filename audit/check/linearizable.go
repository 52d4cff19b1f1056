package check

import (
	"fmt"
	"sort"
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

	alone, withHits := make([]string, len(r.registers)), make([]string, len(r.registers))
	parallel(len(r.registers), func(i int) {
		reg := r.registers[i]
		reads := reg.reads[:len(reg.reads):len(reg.reads)]
		alone[i] = reg.anomaly(reads)
		for _, w := range reg.writes {
			for _, op := range sightings[w] {
				reads = append(reads, read{op: op, found: w.print})
			}
		}
		if len(reads) > len(reg.reads) {
			withHits[i] = reg.anomaly(reads)
		}
	})
	var inverted share
	for i, reg := range r.registers {
		if alone[i] != "" {
			v.breach("id %d is not linearizable: %s", reg.id, alone[i])
		} else if inverted.add(withHits[i] != ""); withHits[i] != "" {
			v.Notes = append(v.Notes, fmt.Sprintf("id %d, with hits as reads: %s", reg.id, withHits[i]))
		}
	}
	v.figure("%d ids are linearizable; not so if hits during a write count as reads: %s", inverted.all, inverted)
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

// linearize checks the id's writes against some reads. A refused write is left out. An unknown one
// never returns, so it may take effect at any later time, or after all else.
func (r *register) linearize(reads []read) porcupine.CheckResult {
	var ops []porcupine.Operation
	add := func(a access, from, to history.Time) {
		ops = append(ops, porcupine.Operation{Input: a, Call: int64(from), Return: int64(to)})
	}
	seen := map[history.Print]bool{0: true}
	for _, got := range essential(reads) {
		add(access{value: got.found}, got.op.Sent, got.op.Done)
		seen[got.found] = true
	}
	for _, w := range r.writes {
		switch {
		case !seen[w.print] && r.hidden(w):
		case w.outcome == history.Saved:
			add(access{write: true, value: w.print}, w.sent, w.applied)
		case w.outcome == history.Unknown:
			add(access{write: true, value: w.print}, w.sent, history.Never)
		}
	}
	return porcupine.CheckOperationsTimeout(registerModel, ops, time.Minute)
}

// essential drops reads that are implied by others, because a fault stalls many requests at once
// and the search is exponential in those. A vector is written only once, so all its reads hold if
// the first to end and the last to begin do. Any read holds if an equal one within its span does.
func essential(reads []read) (kept []read) {
	first, last := map[history.Print]read{}, map[history.Print]read{}
	reads = append([]read(nil), reads...)
	sort.SliceStable(reads, func(i, j int) bool { return reads[i].op.Sent > reads[j].op.Sent })
	for _, got := range reads {
		if _, ok := last[got.found]; !ok {
			last[got.found] = got
		}
		if later, ok := first[got.found]; !ok || got.op.Done < later.op.Done {
			first[got.found] = got
			if got.found == 0 {
				kept = append(kept, got)
			}
		}
	}
	for value := range first {
		if value != 0 {
			kept = append(kept, first[value], last[value])
		}
	}
	return kept
}

// hidden reports whether an upsert that nobody saw is sure to fit in: because it need not have
// happened, or because it can go just before a saved write that lies within its span.
func (r *register) hidden(w *write) bool {
	for _, other := range r.writes {
		if other.outcome == history.Saved && w.sent < other.sent && other.applied < w.applied {
			return true
		}
	}
	return w.outcome != history.Saved
}

// anomaly returns "" if the reads are linearizable, and else a few of them that are not.
func (r *register) anomaly(reads []read) string {
	switch r.linearize(reads) {
	case porcupine.Ok:
		return ""
	case porcupine.Unknown:
		return "Porcupine ran out of time"
	}
	for step := len(reads); step > 0; step /= 2 {
		for i := 0; i+step <= len(reads); {
			if fewer := append(reads[:i:i], reads[i+step:]...); r.linearize(fewer) == porcupine.Illegal {
				reads = fewer
			} else {
				i += step
			}
		}
	}
	sort.Slice(reads, func(i, j int) bool { return reads[i].op.Sent < reads[j].op.Sent })
	var text strings.Builder
	for _, got := range reads {
		seen := "nothing"
		if w := r.source(got); got.found != 0 {
			seen = fmt.Sprint(w)
		}
		fmt.Fprintf(&text, "\n        %s saw %s", got.op, seen)
	}
	return text.String() + "\n      among the writes" + r.around(reads[len(reads)-1].op)
}
