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
	var own, excused share
	var noisy mean
	for _, c := range r.collections {
		for _, s := range c.searches {
			w := s.target
			if w == nil || !w.surelyHeld(s.Op) {
				continue
			}
			found := s.holds(w)
			if s.Query.Aim == history.Own && r.majoritiesLive(s.Op) && !r.inGrace(s.Op) && !r.viaVictim(s.Op) {
				excused.add(!found && !s.Full())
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
	v.target(excused.some == 0, "outside grace, not found because partial or an error: %s", excused)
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
	var late, lateInCalm share
	var worst time.Duration
	var times []time.Duration
	for _, s := range r.searches {
		if r.viaVictim(s.Op) {
			continue
		}
		late.add(s.Late())
		if by := s.Done - s.Sent - s.Query.Deadline; by > worst {
			worst = by
		}
		if s.Query.Deadline == history.DefaultDeadline && r.majoritiesLive(s.Op) && !r.inGrace(s.Op) {
			lateInCalm.add(s.Late())
			times = append(times, s.Done-s.Sent)
		}
	}
	v.target(late.some == 0, "late replies from unharmed servers: %s, the worst by %v", late, worst.Round(time.Millisecond))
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

type holding struct {
	collection string
	partition  int
}

// holdings returns from when until when gets showed each partition to hold vectors of a collection.
func (r *run) holdings() map[holding]history.Span {
	spans := map[holding]history.Span{}
	for _, op := range r.Ops {
		for _, item := range op.Items {
			if op.Kind != history.Get || item.Found == 0 {
				continue
			}
			key := holding{op.Collection, item.Partition}
			span, isKnown := spans[key]
			if span.To = op.Sent; !isKnown {
				span.From = op.Done
			}
			spans[key] = span
		}
	}
	return spans
}

// checkMarking is promise 9. A search needs a partition, for certain, if it is for a vector stored
// there or returns one. Once that partition has been without a majority for the grace period, the
// search must be partial, and must name it unless it may have run out of time first. Under dot,
// every search needs every partition.
func checkMarking(r *run, v *Verdict) {
	r.checkWithoutMetadata(v)
	var needing, moving, farFull, allFull share
	var rest mean
	isDot, inUse := r.Setup.Form.Metric == "dot", r.holdings()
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
		for _, partition := range lost {
			if span := inUse[holding{s.Collection, partition}]; isDot && s.Full() && span.From < s.Sent && s.Done < span.To {
				v.breach("%s was full under dot, though partition %d was lost", s.Op, partition)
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
		far := true
		for _, w := range s.truth.nearest {
			if p := r.locate(w, s.Op); p == history.NoPartition || contains(lost, p) {
				far = false
			} else if s.Query.Partial && s.holds(w) {
				rest.add(1)
			} else if s.Query.Partial {
				rest.add(0)
			}
		}
		if far {
			farFull.add(s.Full())
		}
	}
	if allFull.all > 0 {
		v.figure("searches for a vector in a lost partition that were partial and named it: %s", needing)
		v.figure("searches that lacked a vector which may have moved, and named a partition: %s", moving)
		v.figure("fresh searches that stayed full: %s", allFull)
		v.target(isDot || !farFull.atMost(0.5) || farFull.all == 0, "of those with no true neighbour in a lost partition: %s", farFull)
		v.target(!rest.below(recallTarget), "partial replies held %.4f of the true neighbours in other partitions", rest.value())
	}
}
