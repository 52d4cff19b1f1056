package check

import (
	"fmt"

	"trellis/audit/history"
)

const recallTarget = 0.95

// checkComplete is promise 6. Why a search ended cannot be seen from outside, but its effects can:
// a full reply names no missing partition, is not short, and full replies alone keep their recall
// in every window, whatever the fault.
func checkComplete(r *run, v *Verdict) {
	for _, c := range r.byK() {
		recalls := windows{}
		for _, s := range c.searches {
			if !s.Full() {
				continue
			}
			if len(s.Query.Missing) > 0 {
				v.breach("%s is full but names missing partitions %v", s.Op, s.Query.Missing)
			}
			if s.short() && len(s.Query.Hits) < len(s.truth.nearest) {
				v.breach("%s is full but has only %d hits", s.Op, len(s.Query.Hits))
			}
			if s.fresh() {
				recalls.add(s.Sent, s.recall())
			}
		}
		for start, m := range recalls {
			if m.below(recallTarget) {
				v.breach("%s: the %.0f full replies in the window from %v have recall %.4f", c.name, m.n, start, m.value())
			}
		}
		all, lowest := recalls.summary()
		if all.below(recallTarget) {
			v.breach("%s: all %.0f full replies together have recall %.4f", c.name, all.n, all.value())
		}
		// A shortfall beyond the sampling error is one of the breaches above.
		r.target(v, !(lowest < recallTarget), false, "%s: %.0f full replies have recall %.4f, and %.4f in the worst window", c.name, all.n, all.value(), lowest)
	}
}

// checkRecall is promise 7. It scores every fresh search at default settings that went to an
// unharmed server while each partition had a majority. An error or a late reply scores nothing.
func checkRecall(r *run, v *Verdict) {
	for _, c := range r.byK() {
		recalls := windows{}
		var degraded trials
		for _, s := range c.searches {
			if s.Query.Deadline != history.DefaultDeadline || !r.majoritiesLive(s.Op) || r.viaVictim(s.Op) {
				continue
			}
			if !r.inGrace(s.Op) {
				degraded.add(s.Op, !s.Full() || s.Late())
			}
			switch {
			case !s.fresh():
			case s.Error != "" || s.Late():
				recalls.add(s.Sent, 0)
			default:
				recalls.add(s.Sent, s.recall())
			}
		}
		all, lowest := recalls.summary()
		r.target(v, !(lowest < recallTarget), r.proves(degraded), "%s: %.0f searches have recall %.4f, and %.4f in the worst window", c.name, all.n, all.value(), lowest)
		r.atMost(v, failureShare, degraded, c.name+": partial, late or an error outside grace")
	}
}

// searchSet is the searches of one collection that asked for one number of results.
type searchSet struct {
	name     string
	searches []*search
}

// byK parts the searches, since recall is promised for each kind of query by itself.
func (r *run) byK() (sets []searchSet) {
	byName := map[string][]*search{}
	for _, c := range r.collections {
		for _, s := range c.searches {
			name := c.name
			if s.Query.OtherK != 0 {
				name = fmt.Sprintf("%s, k = %d", name, s.Query.OtherK)
			}
			byName[name] = append(byName[name], s)
		}
	}
	for _, name := range sortedKeys(byName) {
		sets = append(sets, searchSet{name, byName[name]})
	}
	return sets
}
