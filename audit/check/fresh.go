package check

import (
	"time"

	"trellis/audit/history"
	"trellis/audit/parallel"
)

// checkFresh is promise 3. No reply of any kind holds a vector whose delete or overwrite was saved,
// or shown by a get, before the search was sent. Each id's writes, gets and hits are
// linearizable, and it does not vanish while it is overwritten.
func checkFresh(r *run, v *Verdict) {
	hits, probes := 0, 0
	for _, s := range r.searches {
		if s.target != nil && s.target.replaced < s.Sent && s.Error == "" {
			probes++
		}
		for _, w := range s.sources {
			hits++
			if w != nil && w.replaced < s.Sent {
				v.breach("%s returned id %d from %s, after %s", s.Op, w.id, w, w.by)
			} else if w != nil && w.shownGone(s.Op) {
				v.breach("%s returned id %d from %s, after %s showed it gone", s.Op, w.id, w, w.gone)
			}
		}
	}
	v.figure("%d hits; %d searches for a vector that had been deleted or overwritten", hits, probes)

	anomalies := make([]string, len(r.registers))
	parallel.OnEachCore(len(r.registers), func(i int) { anomalies[i] = r.registers[i].anomaly() })
	for i, anomaly := range anomalies {
		if anomaly != "" {
			v.breach("id %d is not linearizable: %s", r.registers[i].id, anomaly)
		}
	}
	racing := 0
	for _, reg := range r.registers {
		racing += len(reg.hits)
	}
	v.figure("%d ids put to Porcupine, with %d hits that raced a write", len(anomalies), racing)
	checkContinuity(r, v)
	checkForwarding(r, v)
}

// checkContinuity looks at full searches for an id that is being overwritten with a vector right
// beside its last. They come upon both places, so they hold it as often as a search with noise does.
func checkContinuity(r *run, v *Verdict) {
	var held mean
	for _, c := range r.collections {
		for _, s := range c.searches {
			if s.target == nil || s.Query.Aim != history.Own || !s.Full() {
				continue
			}
			values, beside, found := 0, 0, 0.0
			for _, w := range c.registers[s.target.id].writes {
				if !w.maybeHeld(s.Op) {
					continue
				}
				if values++; w.vector != nil && w.key.Origin() == s.target.key.Origin() {
					beside++
				}
				if w.vector != nil && s.holds(w) {
					found = 1
				}
			}
			if values > 1 && beside == values {
				held.add(found)
			}
		}
	}
	if held.below(0.99) {
		v.breach("an id vanished while it was overwritten in place, from %.0f of %.0f full replies", held.n-held.sum, held.n)
	}
	v.figure("full replies that held an id while it was overwritten in place: %.0f of %.0f", held.sum, held.n)
}

// forwarding is how long an overwritten vector's place says where its id went.
const forwarding = time.Second

// checkForwarding looks at full searches for the very vector that is being overwritten. They look in
// its partition, so every one has the id, unless the new vector is too far away or a server has restarted.
func checkForwarding(r *run, v *Verdict) {
	var held, elsewhere, amidRestarts share
	for _, c := range r.collections {
		for _, s := range c.searches {
			old := s.target
			if old == nil || s.Query.Aim != history.Own || !s.Full() || !old.leavesDuring(s.Op) {
				continue
			}
			reg := c.registers[old.id]
			found, crossed, required := false, false, true
			for _, w := range reg.writes {
				if w.maybeHeld(s.Op) {
					required = required && w.vector != nil && !s.outranks(w)
					found = found || w.vector != nil && s.holds(w)
					crossed = crossed || w.partition != old.partition
				}
			}
			switch {
			case !required:
			case r.mayRestartIn(old.held, s.Done):
				amidRestarts.add(found)
			default:
				if held.add(found); !found {
					v.breach("%s was full and lost id %d while it was overwritten:%s", s.Op, old.id, reg.around(s.Op))
				}
				elsewhere.add(crossed)
			}
		}
	}
	v.figure("full searches for a vector being overwritten that held its id: %s, %d across partitions; amid restarts, %s", held, elsewhere.some, amidRestarts)
}

// leavesDuring reports whether w was stored before op, may have been replaced during it, and if so
// too lately for its place to have forgotten.
func (w *write) leavesDuring(op *history.Op) bool {
	return w.applied < op.Sent && w.maybeHeld(op) && w.held <= op.Done && op.Done < w.held+forwarding
}

// mayRestartIn reports whether a server may have begun to serve again in a span.
func (r *run) mayRestartIn(from, to history.Time) bool {
	for _, f := range r.Faults {
		earliest := f.Lifted
		if f.Severe || f.Planned {
			earliest = f.Began
		}
		if earliest <= to && from <= f.Settled {
			return true
		}
	}
	return false
}
