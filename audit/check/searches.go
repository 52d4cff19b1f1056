package check

import (
	"sort"
	"time"

	"trellis/audit/history"
)

// checkFound is promise 2. A full reply to a search for a vector that was saved, or that a get has
// shown, holds it every time. With noise added it does so 99 times in 100. A partial reply that
// lacks it counts against timeliness.
func checkFound(r *run, v *Verdict) {
	var own share
	var excused trials
	var noisy mean
	for _, c := range r.collections {
		for _, s := range c.searches {
			w := s.target
			if w == nil || !w.surelyHeld(s.Op) {
				continue
			}
			found := s.holds(w)
			if s.Query.Aim == history.Own && r.majoritiesLive(s.Op) && !r.inGrace(s.Op) && !r.viaVictim(s.Op) {
				excused.add(s.Op, !found && !s.Full())
			}
			switch {
			case !s.Full():
			case s.Query.Aim == history.Own:
				if own.add(found); !found {
					v.breach("%s was full and lacked id %d, vector %d:%s", s.Op, w.id, w.key, c.registers[w.id].around(s.Op))
				}
			case found:
				noisy.add(1)
			default:
				noisy.add(0)
			}
		}
	}
	if noisy.below(0.99) {
		v.breach("with noise, only %.0f of %.0f full replies held the vector", noisy.sum, noisy.n)
	}
	v.figure("full replies that held the vector: %s; with noise, %.0f of %.0f", own, noisy.sum, noisy.n)
	r.atMost(v, 0, excused, "outside grace, not found because partial or an error")
}

// holds reports whether a reply has the vector, or else K others that are at least as near.
func (s *search) holds(w *write) bool {
	for i, source := range s.sources {
		// Two vectors of an id may be at the same distance but for rounding, and only one is the source.
		if source == w || s.Query.Hits[i].ID == w.id && s.fits(i, w) && w.maybeHeld(s.Op) && !w.shownGone(s.Op) {
			return true
		}
	}
	return s.outranks(w)
}

// outranks reports whether a reply has K hits that are at least as near as the vector.
func (s *search) outranks(w *write) bool {
	hits, k := s.Query.Hits, s.Query.K()
	if len(hits) != k {
		return false
	}
	// The server rounds in its own way, so even a duplicate of the vector may seem a little farther.
	return hits[k-1].Distance <= s.distance(w.vector) || s.isAt(hits[k-1].Distance, w.vector)
}

// checkReplies is promise 4. Over HTTP a request cannot have two replies, so what is left is that
// the reply answers the request, and comes in time.
func checkReplies(r *run, v *Verdict) {
	for _, op := range r.Ops {
		if op.Malformed {
			v.breach("%s: %s", op, op.Error)
		}
	}
	var late trials
	var lateInCalm share
	var worst time.Duration
	var times []time.Duration
	for _, s := range r.searches {
		if r.viaVictim(s.Op) {
			continue
		}
		late.add(s.Op, s.Late())
		if by := s.Done - s.Sent - s.Query.Deadline; by > worst {
			worst = by
		}
		if s.Query.Deadline == history.DefaultDeadline && r.majoritiesLive(s.Op) && !r.inGrace(s.Op) {
			lateInCalm.add(s.Late())
			times = append(times, s.Done-s.Sent)
		}
	}
	r.atMost(v, 0, late, "late replies from unharmed servers, by up to "+worst.Round(time.Millisecond).String())
	r.describePauses(v)
	if len(times) > 0 {
		sort.Slice(times, func(i, j int) bool { return times[i] < times[j] })
		v.figure("at default settings outside grace: p50 %v, p99 %v, late %s",
			times[len(times)/2].Round(10*time.Microsecond), times[len(times)*99/100].Round(10*time.Microsecond), lateInCalm)
	}
}

// checkHits is promise 5. Ids are distinct, in order, and each at the true distance of a vector
// that had been sent for it. That duplicates are two results follows from promise 2, which seeks both.
func checkHits(r *run, v *Verdict) {
	replies, duplicates := 0, 0
	for _, s := range r.searches {
		hits := s.Query.Hits
		if s.Error == "" {
			replies++
		}
		if len(hits) > s.Query.K() {
			v.breach("%s has %d hits", s.Op, len(hits))
		}
		if len(hits) > 1 && hits[1].Distance == 0 {
			duplicates++
		}
		for i, hit := range hits {
			if w := s.sources[i]; w == nil || w.sent > s.Done {
				v.breach("%s has id %d at %v, the distance of no vector sent for it", s.Op, hit.ID, hit.Distance)
			}
			if i > 0 && hit.Distance < hits[i-1].Distance {
				v.breach("%s is out of order: %v", s.Op, hits)
			}
			for _, earlier := range hits[:i] {
				if earlier.ID == hit.ID {
					v.breach("%s has id %d twice: %v", s.Op, hit.ID, hits)
				}
			}
		}
	}
	v.figure("%d replies, %d of them to a search for duplicates", replies, duplicates)
}

// shareIn returns the share of a collection's partitions that are among these.
func (r *run) shareIn(partitions []int, collection string) (among float64) {
	for _, c := range r.collections {
		for _, partition := range partitions {
			if c.name == collection && c.partitions[partition] {
				among += 1 / float64(len(c.partitions))
			}
		}
	}
	return among
}

// checkMarking is promise 9. A search needs a partition, for certain, if it is for a vector stored
// there or returns one. Once that partition has been without a majority for the grace period, the
// search must be partial, and must name it unless it may have run out of time first. Under dot, where
// the best hits may be anywhere, a search also needs the partition of each true neighbour.
func checkMarking(r *run, v *Verdict) {
	r.checkWithoutMetadata(v)
	var needing, moving, farFull, allFull share
	var rest, restIfQuiet, farFullOrSlow, lostShares mean
	isDot := r.Setup.Form.Metric == "dot"
	for _, s := range r.searches {
		lost := r.lostDuring(s.Op, grace)
		if lost == nil || s.Error != "" {
			continue
		}
		if w := s.target; w != nil && s.Query.Aim == history.Own && w.surelyHeld(s.Op) && contains(lost, r.locate(w, s.Op)) {
			named := contains(s.Query.Missing, r.locate(w, s.Op))
			needing.add(s.Query.Partial && named)
			if !s.Query.Partial {
				v.breach("%s was full, but sought id %d in lost partition %d", s.Op, w.id, r.locate(w, s.Op))
			} else if !named && s.Done-s.Sent < s.Query.Deadline/2 {
				v.breach("%s named %v, but sought id %d in lost partition %d", s.Op, s.Query.Missing, w.id, r.locate(w, s.Op))
			}
		}
		// Wherever a moving vector is, a reply that had time to spare holds it or names what it lacks.
		if w := s.target; w != nil && s.Query.Aim == history.Own && w.surelyHeld(s.Op) && r.locate(w, s.Op) == history.NoPartition && !s.holds(w) {
			named := s.Query.Partial && len(s.Query.Missing) > 0
			if moving.add(named); !named && s.Done-s.Sent < s.Query.Deadline/2 {
				v.breach("%s lacked id %d, which may have moved, and named no partition", s.Op, w.id)
			}
		}
		for _, w := range s.sources {
			if s.Full() && w != nil && contains(lost, r.locate(w, s.Op)) {
				v.breach("%s was full, with id %d from lost partition %d", s.Op, w.id, r.locate(w, s.Op))
			}
		}
		if !s.fresh() {
			continue
		}
		allFull.add(s.Full())
		far, held := true, mean{}
		for _, w := range s.truth.nearest {
			if p := r.locate(w, s.Op); p == history.NoPartition || contains(lost, p) {
				if far = false; isDot && s.Full() && p != history.NoPartition {
					v.breach("%s was full under dot, though its neighbour %d was in lost partition %d", s.Op, w.id, p)
				}
			} else if s.Query.Partial {
				rest.add(oneIf(s.holds(w)))
				held.add(oneIf(s.holds(w)))
			}
		}
		if held.n > 0 && r.busyFor(s.Sent, s.Done) == 0 {
			restIfQuiet.add(held.value())
		}
		if lostShare := r.shareIn(lost, s.Collection); far && lostShare > 0 {
			lostShares.add(lostShare)
			farFull.add(s.Full())
			farFullOrSlow.add(oneIf(s.Full() || s.Done-s.Sent >= s.Query.Deadline/2))
		}
	}
	if allFull.all > 0 {
		v.figure("searches for a vector in a lost partition that were partial and named it: %s", needing)
		v.figure("searches that lacked a vector which may have moved, and named a partition: %s", moving)
		v.figure("fresh searches that stayed full: %s", allFull)
		what := "far searches that stayed full, with no true neighbour in a lost partition"
		if isDot {
			what = "under dot, " + what
		} else if lostShares.value() > 0.2 {
			what = "with over a fifth of the partitions lost, " + what
		}
		r.target(v, !farFull.atMost(0.5) || farFull.all == 0, farFullOrSlow.surelyBelow(0.5), "%s: %s", what, farFull)
		r.target(v, !rest.below(recallTarget), restIfQuiet.surelyBelow(recallTarget), "partial replies held %.4f of the true neighbours in other partitions", rest.value())
	}
}
