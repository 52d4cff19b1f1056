package check

import (
	"sort"
	"time"

	"trellis/audit/history"
)

// stall is how long a write may take before it counts as disturbed.
const stall = 500 * time.Millisecond

// timeResumption reports for how long writes through unharmed servers were disturbed. Each
// disturbed write is laid to the last fault or repair before it failed or stalled. None is ignored,
// except while several servers are being harmed.
func (r *run) timeResumption(v *Verdict) {
	longest := map[string]time.Duration{}
	for _, f := range r.Faults {
		if longest["the repair of "+f.Name] = 0; !f.Severe {
			longest[f.Name] = 0
		}
	}
	for _, op := range r.Ops {
		began, until, disturbed := disturbance(op)
		if !disturbed {
			continue
		}
		next := sort.Search(len(r.Faults), func(i int) bool { return r.Faults[i].Began > began })
		if next == 0 {
			continue
		}
		f := r.Faults[next-1]
		cause, from := f.Name, f.Struck
		if began >= f.Lifted {
			cause, from = "the repair of "+f.Name, f.Ended
		}
		excused := f.Severe && began < f.Lifted || !f.Severe && r.viaVictim(op)
		if !excused && until-from > longest[cause] {
			longest[cause] = until - from
		}
	}
	undisturbed := 0
	for _, cause := range sortedKeys(longest) {
		if longest[cause] == 0 {
			undisturbed++
		} else {
			v.target(longest[cause] <= grace, "writes resumed within %.2f s of %s", longest[cause].Seconds(), cause)
		}
	}
	v.figure("%d other kinds of fault or repair left no write disturbed", undisturbed)
}

// disturbance returns when a write was seen to fail or stall, and the last time at which that shows
// writes to have been out of service: when it was sent if it failed, and else when it was saved.
func disturbance(op *history.Op) (began, until history.Time, disturbed bool) {
	if !op.Writes() {
		return 0, 0, false
	}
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
