package check

// The promises here are made by the documents, beyond the numbered ones of docs/guarantees.md.

import (
	"math"
	"strings"
	"time"

	"trellis/audit/history"
	"trellis/audit/parallel"
)

// checkExports holds that an export has each id once, as it was at some time while the export ran.
func checkExports(r *run, v *Verdict) {
	var whole, inFault share
	for _, c := range r.collections {
		for _, op := range c.exports {
			if whole.add(op.Error == ""); op.Error != "" {
				r.target(v, !r.majoritiesLive(op), true, "%s failed: %s", op, op.Error)
				continue
			}
			inFault.add(r.inFault(op))
			rows := 0
			for _, item := range op.Items {
				reg := c.registers[item.ID]
				if item.Found != 0 {
					rows++
				}
				if reg.forfeited(op) {
					continue
				}
				if w := reg.source(read{op: op, found: item.Found}); w == nil || !w.maybeHeld(op) || w.shownGone(op) {
					v.breach("%s has id %d as it never was meanwhile (absent: %t):%s", op, item.ID, item.Found == 0, reg.around(op))
				}
			}
			if rows != op.Count {
				v.breach("%s wrote %d rows for %d ids", op, op.Count, rows)
			}
		}
	}
	v.figure("exports that ended with a file: %s; of those, during a fault: %s", whole, inFault)
	r.checkRestores(v)
}

// checkRestores holds that a whole file restores the collection exactly, and that a damaged one either
// does so too, because the damage hit nothing that matters, or is refused and leaves no collection.
func (r *run) checkRestores(v *Verdict) {
	var restored, refused share
	for _, restore := range r.Restores {
		what := "the export of " + restore.Of
		if restore.Damage == "" {
			restored.add(restore.Error == "")
		} else {
			refused.add(restore.Error != "")
			what += ", with " + restore.Damage + ","
		}
		switch {
		case restore.Error != "" && restore.Damage == "":
			v.breach("%s could not be restored: %s", what, restore.Error)
		case restore.Error != "" && restore.Exists:
			v.breach("%s was refused, but left a collection", what)
		case restore.Error == "" && (!restore.Exists || restore.Differs != ""):
			v.breach("%s was restored silently, but %s", what, restore.Differs)
		}
	}
	if len(r.Restores) > 0 {
		v.figure("whole files that were imported: %s; damaged files that were refused: %s", restored, refused)
	}
}

// countAge is how old a count may be. The documents set no bound: this is well beyond an election.
const countAge = 5 * time.Second

// checkCounts holds that a count which is called current leaves no vector out, that it is not
// called so while a partition is lost, and that it is exact once all is still.
func checkCounts(r *run, v *Verdict) {
	var current share
	var despiteLoss trials
	for _, c := range r.collections {
		live, _ := c.liveIn(0, history.Never)
		least := make([]int, len(c.counts))
		parallel.OnEachCore(len(c.counts), func(i int) {
			lately := &history.Op{Sent: c.counts[i].Sent - countAge, Done: c.counts[i].Done}
			for _, w := range live {
				if w.surelyHeld(lately) || w.op == nil && lately.Done < w.held {
					least[i]++
				}
			}
		})
		for i, op := range c.counts {
			if current.add(op.Current); op.Current && op.Count < least[i] {
				v.breach("%s called %d current, but %d vectors had been there for %v", op, op.Count, least[i], countAge)
			}
			if op.ReadBack && (!op.Current || math.Abs(float64(op.Count-c.readBack())) > float64(c.forfeits())) {
				v.breach("%s gave %d (current: %t), but %d ids were read back", op, op.Count, op.Current, c.readBack())
			}
			if r.shareIn(r.lostDuring(op, grace), c.name) > 0 {
				despiteLoss.add(op, op.Current)
			}
		}
	}
	v.figure("counts that were called current: %s", current)
	r.atMost(v, 0, despiteLoss, "called current though a partition was lost")
}

// checkAccess holds that a secured cluster denies every request that lacks the right.
func checkAccess(r *run, v *Verdict) {
	for _, intrusion := range r.Intrusions {
		if !intrusion.Denied {
			v.breach("at %.3f a %s was not denied", intrusion.At.Seconds(), intrusion.What)
		}
	}
	v.figure("%d requests without the right", len(r.Intrusions))
}

// checkPlanned holds that a server which is asked to stop does so cleanly, which the recorder
// reports as it happens, and that clients of the other servers do not notice planned changes.
func checkPlanned(r *run, v *Verdict) {
	searches, writes := map[string]trials{}, map[string]trials{}
	for _, f := range r.Faults {
		if !f.Planned {
			continue
		}
		degraded, unsaved := searches[f.Name], writes[f.Name]
		for _, op := range r.Ops {
			if !overlaps(op, f.Began, f.Settled) || r.viaVictim(op) || r.inGrace(op) || !r.majoritiesLive(op) {
				continue
			}
			if op.Kind == history.Search {
				degraded.add(op, !op.Full() || op.Late())
			}
			for i := 0; op.Writes() && i < len(op.Items); i++ {
				unsaved.add(op, op.Items[i].Outcome != history.Saved)
			}
		}
		searches[f.Name], writes[f.Name] = degraded, unsaved
	}
	for _, name := range sortedKeys(searches) {
		r.atMost(v, failureShare, searches[name], name+": searches partial, late or errors")
		r.atMost(v, failureShare, writes[name], name+": writes not saved")
	}
}

// checkCodes holds that no error blames the request, which is always valid and for a collection that
// exists, and that none owns up to a bug. A client would try neither again.
func checkCodes(r *run, v *Verdict) {
	failed := 0
	for _, op := range r.Ops {
		if op.Error == "" {
			continue
		}
		failed++
		if blamesRequest(op.Error) {
			v.breach("%s: %s", op, op.Error)
		}
	}
	for _, call := range r.Calls { // promise 14 judges their 400s, 404s and 409s
		if call.Status == 500 {
			v.breach("%s: %s", call, call.Error)
		}
	}
	v.figure("%d requests ended in an error", failed)
}

func blamesRequest(failure string) bool {
	switch status, _, _ := strings.Cut(failure, " "); status {
	case "400", "401", "403", "404", "405", "409", "413", "500":
		return true
	}
	return false
}
