package check

import (
	"fmt"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"trellis/audit/history"
)

// A fault stalls dozens of requests on one id, and Porcupine's search is exponential in those. So a
// history is first simplified, in ways that keep its verdict. A test compares the two.

// access is a write of value, or a read that returned it, at some moment of a span.
type access struct {
	write    bool
	value    history.Print
	from, to history.Time
	index    int
	after    []int // the accesses that must go first
}

// spent stands for every vector that has no read left to explain. Prints are odd, so it is not one.
const spent = history.Print(2)

// accesses lists the id's writes and the given reads. A refused write is left out. An unknown one
// never returns, so it may take effect at any later time, or after all else.
func (r *register) accesses(reads []read) (all []access) {
	for _, got := range reads {
		all = append(all, access{value: got.found, from: got.op.Sent, to: got.op.Done})
	}
	for _, w := range r.writes {
		switch w.outcome {
		case history.Saved:
			all = append(all, access{write: true, value: w.print, from: w.sent, to: w.applied})
		case history.Unknown:
			all = append(all, access{write: true, value: w.print, from: w.sent, to: history.Never})
		}
	}
	return all
}

// fuse makes one access of a vector's write and all its reads, if their spans share a moment. No
// vector is written twice, so nothing else could have come between them.
func fuse(all []access) (fused []access) {
	shared := map[history.Print]access{}
	for _, a := range all {
		span, ok := shared[a.value]
		if !ok {
			span = a
		}
		if span.write = span.write || a.write; a.from > span.from {
			span.from = a.from
		}
		if a.to < span.to {
			span.to = a.to
		}
		shared[a.value] = span
	}
	for _, a := range all {
		span := shared[a.value]
		if a.value == 0 || !span.write || span.from > span.to {
			fused = append(fused, a)
		} else if a.write {
			span.value = spent
			fused = append(fused, span)
		}
	}
	return fused
}

// prune drops each access that is sure to fit beside one within its span: a read beside an equal
// read, or a spent write just before any write.
func prune(all []access) (kept []access) {
next:
	for _, a := range all {
		for _, b := range all {
			covers := a.value == spent && b.write || !a.write && !b.write && a.value == b.value
			if covers && a.from < b.from && b.to <= a.to {
				continue next
			}
		}
		kept = append(kept, a)
	}
	return kept
}

// order makes the earlier of two equal accesses go first. Swapping them would keep each in its span.
func order(all []access) []access {
	for i := range all {
		a := &all[i]
		a.index = i
		for j, b := range all {
			if a.write == b.write && a.value == b.value && b.from < a.from && b.to <= a.to {
				a.after = append(a.after, j)
			}
		}
	}
	return all
}

// linearize puts accesses to Porcupine, as a register that starts out absent.
func linearize(all []access) porcupine.CheckResult {
	type state struct {
		value history.Print
		done  string // a byte for each access
	}
	model := porcupine.Model{
		Init: func() any { return state{done: string(make([]byte, len(all)))} },
		Step: func(before, input, _ any) (bool, any) {
			s, a := before.(state), input.(access)
			if !a.write && s.value != a.value {
				return false, s
			}
			for _, earlier := range a.after {
				if s.done[earlier] == 0 {
					return false, s
				}
			}
			return true, state{a.value, s.done[:a.index] + "\x01" + s.done[a.index+1:]}
		},
	}
	var ops []porcupine.Operation
	for _, a := range all {
		ops = append(ops, porcupine.Operation{Input: a, Call: int64(a.from), Return: int64(a.to)})
	}
	return porcupine.CheckOperationsTimeout(model, ops, time.Minute)
}

func (r *register) linearize(reads []read) porcupine.CheckResult {
	return linearize(order(prune(fuse(r.accesses(reads)))))
}

// anomaly returns "" if the id's gets and hits are linearizable, and else a few of them that are not.
func (r *register) anomaly() string {
	reads := append(append([]read{}, r.reads...), r.hits...)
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
