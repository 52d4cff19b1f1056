package check

// The checks here are of what the servers take: memory, disk and time.

import (
	"time"

	"trellis/audit/history"
)

const mib = 1 << 20

// logLimit is an eighth of the memory, nine files of 16 MiB that are kept for reuse, and some slack.
func logLimit(u history.Usage) int64 { return u.Budget/8 + 184*mib }

// diskLimit is generous, since no document sets one. It is meant to catch growth without end.
func diskLimit(u history.Usage) int64 { return logLimit(u) + 128*mib + 8*u.Data }

// checkUsage is promise 39.
func checkUsage(r *run, v *Verdict) {
	for _, u := range r.Usages {
		v.figure("server %d peaked at %d of %d MiB of memory, with %d MiB of log and %d MiB of files", u.Server, u.Memory/mib, u.Budget/mib, u.Log/mib, u.Disk/mib)
		if u.Memory > u.Budget {
			v.breach("server %d took %d MiB of memory, where it may take %d", u.Server, u.Memory/mib, u.Budget/mib)
		}
		if u.Log > logLimit(u) {
			v.breach("server %d had %d MiB of log, where %d is the limit", u.Server, u.Log/mib, logLimit(u)/mib)
		} else if u.Disk > diskLimit(u) {
			v.breach("server %d had %d MiB of files, for %d MiB of data", u.Server, u.Disk/mib, u.Data/mib)
		}
		for _, message := range u.Panics {
			v.breach("server %d: %s", u.Server, message)
		}
	}
}

// checkWriteTimes is the part of promise 28 that promise 4 does not check: a write is answered in
// 5 s, plus 2 ms for each item. The reply is allowed a little more time to arrive.
func checkWriteTimes(r *run, v *Verdict) {
	var late trials
	for _, op := range r.Ops {
		if op.Writes() && !r.viaVictim(op) {
			late.add(op, op.Done-op.Sent > 5200*time.Millisecond+time.Duration(2*len(op.Items))*time.Millisecond)
		}
	}
	r.atMost(v, 0, late, "writes through unharmed servers that were answered late")
}
