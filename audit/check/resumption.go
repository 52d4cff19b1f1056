package check

import (
	"sort"
	"time"

	"trellis/audit/history"
)

// stall is how long a write may take before it counts as disturbed.
const stall = 500 * time.Millisecond

// timeResumption reports for how long writes through unharmed servers were disturbed. Each
// disturbed write is laid to the last fault or repair before it failed or stalled, and the rest of its
// stall to any fault that struck meanwhile. None is ignored, except while several servers are being harmed.
func (r *run) timeResumption(v *Verdict) {
	longest, afterGrace := map[string]time.Duration{}, map[string]trials{}
	for _, f := range r.Faults {
		if longest["the repair of "+f.Name] = 0; !f.Severe {
			longest[f.Name] = 0
		}
	}
	lay := func(op *history.Op, f history.Fault, began, until history.Time, disturbed bool) {
		cause, from := f.Name, f.Struck
		if began >= f.Lifted {
			cause, from = "the repair of "+f.Name, f.Ended
		}
		if f.Severe && began < f.Lifted || !f.Severe && r.viaVictim(op) {
			return
		}
		if writes := afterGrace[cause]; until-from > grace {
			writes.add(op, disturbed)
			afterGrace[cause] = writes
		}
		if disturbed && until-from > longest[cause] {
			longest[cause] = until - from
		}
	}
	for _, op := range r.Ops {
		if !op.Writes() {
			continue
		}
		began, until, disturbed := disturbance(op)
		next := sort.Search(len(r.Faults), func(i int) bool { return r.Faults[i].Began > began })
		if next == 0 {
			continue
		}
		for ; next < len(r.Faults) && r.Faults[next].Began < until; next++ {
			lay(op, r.Faults[next-1], began, r.Faults[next].Began, disturbed)
			began = r.Faults[next].Began
		}
		lay(op, r.Faults[next-1], began, until, disturbed)
	}
	undisturbed := 0
	for _, cause := range sortedKeys(longest) {
		if longest[cause] == 0 {
			undisturbed++
		} else {
			r.target(v, longest[cause] <= grace, r.proves(afterGrace[cause]), "writes resumed within %.2f s of %s", longest[cause].Seconds(), cause)
		}
	}
	v.figure("%d other kinds of fault or repair left no write disturbed", undisturbed)
}

// disturbance returns when a write was seen to fail or stall, and the last time at which that shows
// writes to have been out of service: when it was sent if it failed, and else when it was saved.
func disturbance(op *history.Op) (began, until history.Time, disturbed bool) {
	began, until = op.Done, op.Done
	if disturbed = op.Done-op.Sent > stall; disturbed {
		began = op.Sent + stall
	}
	for _, item := range op.Items {
		if item.Outcome != history.Saved {
			return began, op.Sent, true
		}
	}
	return began, until, disturbed
}

func sortedKeys[T any](m map[string]T) (keys []string) {
	for key := range m {
		keys = append(keys, key)
	}
	sort.Strings(keys)
	return keys
}
