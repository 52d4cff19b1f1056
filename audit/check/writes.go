package check

import (
	"fmt"

	"trellis/audit/history"
)

// checkSaved is promise 1. No get, least of all in the read-back, may show an id as it was before
// a saved write, and every partition is on three different servers.
func checkSaved(r *run, v *Verdict) {
	outcomes, gets := map[history.Outcome]int{}, 0
	var readBack share
	for _, reg := range r.registers {
		for _, w := range reg.writes[1:] {
			outcomes[w.outcome]++
		}
		for _, got := range reg.reads {
			gets++
			switch w := reg.source(got); {
			case (w == nil || w.sent > got.op.Done) && got.found == 0:
				v.breach("%s showed id %d as absent, though nothing had deleted it:%s", got.op, reg.id, reg.around(got.op))
			case w == nil || w.sent > got.op.Done:
				v.breach("%s gave id %d a vector that nobody had sent", got.op, reg.id)
			case w.outcome != history.Refused && !w.maybeHeld(got.op):
				v.breach("%s showed id %d as left by %s, and so without %s", got.op, reg.id, w, w.by)
			}
		}
		readBack.add(reg.lastRead() != nil)
	}
	if readBack.some < readBack.all {
		v.breach("only %s ids could be read back", readBack)
	}
	if outcomes[history.Saved] == 0 {
		v.breach("no write was saved, so the run shows nothing")
	}
	for _, layout := range r.Layouts {
		for partition, urls := range layout.Replicas {
			distinct := map[string]bool{}
			for _, url := range urls {
				distinct[url] = true
			}
			if len(urls) < 3 || len(distinct) < 3 && !r.isAmbiguous(layout) {
				v.breach("at %.3f partition %d was on %v", layout.At.Seconds(), partition, urls)
			}
		}
	}
	v.figure("%d faults; %d requests; writes: %d saved, %d refused, %d unknown", len(r.Faults), len(r.Ops),
		outcomes[history.Saved], outcomes[history.Refused], outcomes[history.Unknown])
	v.figure("%d reads of an id; %d ids read back at the end", gets, readBack.some)
	r.describeChanges(v)
}

// source returns the write that explains what a get returned.
func (r *register) source(got read) *write {
	return r.explain(got.op, func(w *write) bool {
		return w.print == got.found && (w.vector != nil || w.outcome != history.Refused)
	})
}

// lastRead returns the id's read in the final sweep, or nil.
func (r *register) lastRead() *read {
	for _, reads := range [][]read{r.reads, r.unjudged} {
		if n := len(reads); n > 0 && reads[n-1].op.ReadBack {
			return &reads[n-1]
		}
	}
	return nil
}

// checkRefusals is promise 8. A refused write never appears, and a partition without a majority
// saves nothing. A refused delete that takes effect shows as a lost write, under promise 1.
func checkRefusals(r *run, v *Verdict) {
	for _, s := range r.searches {
		for _, w := range s.sources {
			if w != nil && w.outcome == history.Refused {
				v.breach("%s returned id %d from %s", s.Op, w.id, w)
			}
		}
	}
	var saved share
	var unknown trials
	blameless := map[string]trials{} // by how many servers were down
	for _, reg := range r.registers {
		for _, got := range reg.reads {
			if w := reg.source(got); w != nil && w.outcome == history.Refused {
				v.breach("%s returned id %d from %s", got.op, reg.id, w)
			}
		}
		for _, w := range reg.writes[1:] {
			if w.outcome == history.Saved && contains(r.lostDuring(w.op, 0), w.partition) {
				v.breach("id %d was saved with no majority: %s", w.id, w)
			}
			if lost := r.lostWhenSent(w.op); lost != nil && !r.viaVictim(w.op) {
				saved.add(w.outcome == history.Saved)
				unknown.add(w.op, w.outcome == history.Unknown)
				down := fmt.Sprintf("with %d of %d servers down", r.harmedAt(w.op.Sent), len(r.Setup.Servers))
				writes := blameless[down]
				writes.add(w.op, w.outcome == history.Refused && !contains(lost, w.partition))
				blameless[down] = writes
			}
		}
	}
	if saved.all > 0 {
		v.figure("writes while some partition had no majority: %s saved", saved)
		r.atMost(v, 0, unknown, "of those, neither saved nor refused")
		for _, down := range sortedKeys(blameless) {
			r.atMost(v, 0, blameless[down], down+", refused without naming such a partition")
		}
	}
	r.timeResumption(v)
}

// lostWhenSent returns the partitions that had had no majority for the grace period when op was sent.
func (r *run) lostWhenSent(op *history.Op) []int {
	return r.lostDuring(&history.Op{Sent: op.Sent, Done: op.Sent}, grace)
}

func (r *run) harmedAt(at history.Time) (servers int) {
	for _, f := range r.Faults {
		if f.Struck < at && at < f.Lifted {
			return len(f.Servers)
		}
	}
	return 0
}

// checkGraph is promise 13. The servers' own audit must be clean, and must count as many live
// vectors as the clients read back.
func checkGraph(r *run, v *Verdict) {
	audits := map[string]history.Audit{}
	for _, audit := range r.Audits {
		audits[audit.Collection] = audit
		if audit.Repaired {
			v.figure("after the revival `check` found damage, so the collection was exported and imported: %+v", audit)
		} else if audit.Error != "" || audit.Dangling+audit.Unreachable+audit.Diverged > 0 {
			v.breach("%+v", audit)
		} else {
			v.figure("%s: %d live, no dangling edge, unreachable vertex or diverged replica", audit.Collection, audit.Live)
		}
	}
	for _, c := range r.collections {
		live := c.readBack()
		if audit, ok := audits[c.name]; !ok {
			v.breach("%s was not audited", c.name)
		} else if audit.Error == "" && audit.Live != live {
			v.breach("%s has %d live vertices, but %d ids were read back", c.name, audit.Live, live)
		}
	}
}
