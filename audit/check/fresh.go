package check

import (
	"trellis/audit/history"
)

// checkFresh is promise 3. No reply of any kind holds a vector whose delete or overwrite was saved,
// or shown by a get, before the search was sent. And each id's writes and gets are linearizable.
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
			} else if w != nil && w.gone != nil && w.gone.Done < s.Sent {
				v.breach("%s returned id %d from %s, after %s showed it gone", s.Op, w.id, w, w.gone)
			}
		}
	}
	v.figure("%d hits; %d searches for a vector that had been deleted or overwritten", hits, probes)

	anomalies := make([]string, len(r.registers))
	parallel(len(r.registers), func(i int) { anomalies[i] = r.registers[i].anomaly() })
	for i, anomaly := range anomalies {
		if anomaly != "" {
			v.breach("id %d is not linearizable: %s", r.registers[i].id, anomaly)
		}
	}
	for _, c := range r.collections {
		c.checkSightings(v)
	}
	v.figure("%d ids put to Porcupine", len(anomalies))
}

// checkSightings compares searches with each other, and with gets. A vector that a search has
// returned must have become the id's value, so neither a later search nor the read-back can show an
// older one.
func (c *collection) checkSightings(v *Verdict) {
	firstSeen := map[*write]*history.Op{}
	for _, s := range c.searches {
		for _, w := range s.sources {
			if w != nil && w.op != nil && w.maybeHeld(s.Op) && (firstSeen[w] == nil || s.Done < firstSeen[w].Done) {
				firstSeen[w] = s.Op
			}
		}
	}
	for _, s := range c.searches {
		for _, old := range s.sources {
			if old == nil || old.surelyHeld(s.Op) || !old.maybeHeld(s.Op) {
				continue
			}
			for _, w := range c.registers[old.id].writes {
				if seen := firstSeen[w]; seen != nil && old.applied < w.sent && seen.Done < s.Sent {
					v.breach("id %d: %s saw %s, but then %s saw %s", w.id, seen, w, s.Op, old)
					break
				}
			}
		}
	}
	for w, seen := range firstSeen {
		reg := c.registers[w.id]
		if got := reg.lastRead(); got != nil && w.outcome == history.Unknown {
			if last := reg.source(*got); last != nil && got.found != 0 && last.applied < w.sent {
				v.breach("%s returned id %d from %s, yet the id ended as left by the earlier %s", seen, w.id, w, last)
			}
		}
	}
}
