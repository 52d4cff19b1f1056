package check

// After two of a partition's disks are lost, a revival may lose what the third replica lacked. So
// an id that was written in that span may afterwards be absent, or hold any vector that it had from
// the span's start on. Every other id is held to every promise.

import (
	"trellis/audit/history"
)

// forfeited reports whether a write to the id may have been lost before op ended.
func (r *register) forfeited(op *history.Op) bool { return r.forfeit != 0 && op.Done >= r.forfeit }

// deduceDespite is deduce, for a run in which disks may have been lost.
func (r *register) deduceDespite(faults []history.Fault) {
	var span *history.Span
	for _, f := range faults {
		for _, w := range r.writes[1:] {
			if span == nil && f.Forfeit != nil && w.outcome != history.Refused && w.sent <= f.Forfeit.To && w.applied >= f.Forfeit.From {
				span, r.forfeit = f.Forfeit, f.Forfeit.To
			}
		}
	}
	all := r.reads
	r.reads = nil
	for _, got := range all {
		if r.forfeited(got.op) {
			r.unjudged = append(r.unjudged, got)
		} else {
			r.reads = append(r.reads, got)
		}
	}
	r.deduce()
	for _, w := range r.writes {
		if span != nil && w.replaced >= span.From {
			if w.replaced, w.gone = history.Never, nil; w.held > span.To {
				w.held = span.To
			}
		}
	}
}

// forfeits returns how many ids may be half lost: with a vector and no directory entry, or the reverse.
func (c *collection) forfeits() (n int) {
	for _, r := range c.registers {
		if r.forfeit != 0 {
			n++
		}
	}
	return n
}

// describeForfeits holds that even a forfeited id has only a vector that it could have had.
func describeForfeits(r *run, v *Verdict) {
	var forfeited share
	for _, reg := range r.registers {
		forfeited.add(reg.forfeit != 0)
		for _, got := range reg.unjudged {
			if w := reg.source(got); got.found != 0 && (w == nil || !w.maybeHeld(got.op)) {
				v.breach("%s gave id %d a vector that the last replica cannot have had:%s", got.op, reg.id, reg.around(got.op))
			}
		}
	}
	if forfeited.some > 0 {
		v.figure("ids that were written while a last replica may have been behind: %s", forfeited)
	}
}
