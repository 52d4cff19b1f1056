package check

// The checks here are of the searches in the collections of package datasets. They add to the
// verdicts on promises 2, 4, 5, 6, 7, 24 and 45, and judge each sort of query and each k by itself.

import (
	"fmt"
	"math"
	"sort"
	"strings"

	"trellis/audit/datasets"
	"trellis/audit/history"
	"trellis/audit/parallel"
)

// estimateSlack is by how much a server's measured_recall may exceed what its clients got.
const estimateSlack = 0.1

type question struct {
	sort  string
	index int
}

// score is how the searches of one sort and one k went.
type score struct {
	full, sent mean
	degraded   trials
	counted    map[int]bool // a query that is asked again is not a new sample
}

func (r *run) checkProbes(report Report) {
	byCollection := map[string][]*history.Probe{}
	for _, p := range r.Probes {
		byCollection[p.Collection] = append(byCollection[p.Collection], p)
	}
	for _, name := range sortedKeys(byCollection) {
		sets, _ := datasets.Select(strings.TrimPrefix(name, datasets.Prefix)) // the recorder took the name from there
		r.checkSet(sets[0].Make(r.Setup.Seed), byCollection[name], report)
	}
}

func (r *run) checkSet(set *datasets.Set, probes []*history.Probe, report Report) {
	truths, scores := exactDistances(set, probes), map[string]*score{}
	var late trials
	var fullOnly, delivered mean
	for _, p := range probes {
		asked, truth := set.Queries()[p.Sort][p.Index], truths[question{p.Sort, p.Index}]
		k := p.Query.K()
		recall, hasOwn := checkProbe(set, p, asked, truth[k-1], report)
		if p.Sort == datasets.Own && p.Full() && !hasOwn {
			report.Of(2).breach("%s was full, and lacked id %d, whose vector it was for", p, set.OwnRow(p.Index))
		}
		name := fmt.Sprintf("%s, %s, k = %d", set.Collection(), p.Sort, k)
		if scores[name] == nil {
			scores[name] = &score{counted: map[int]bool{}}
		}
		s := scores[name]
		if p.Full() && !s.counted[p.Index] {
			s.counted[p.Index] = true
			s.full.add(recall)
			fullOnly.add(recall)
		}
		if p.Late() {
			recall = 0
		}
		delivered.add(recall)
		if r.viaVictim(&p.Op) {
			continue
		}
		if late.add(&p.Op, p.Late()); r.majoritiesLive(&p.Op) {
			if s.sent.add(recall); !r.inGrace(&p.Op) {
				s.degraded.add(&p.Op, !p.Full() || p.Late())
			}
		}
	}
	for _, name := range sortedKeys(scores) {
		s := scores[name]
		if s.full.below(recallTarget) {
			report.Of(6).breach("%s: %.0f full replies have recall %.4f", name, s.full.n, s.full.value())
		} else {
			report.Of(6).figure("%s: %.0f full replies have recall %.4f", name, s.full.n, s.full.value())
		}
		if s.full.n < minSample && s.sent.n < minSample {
			report.Of(6).Unstaged = append(report.Of(6).Unstaged, name+" was asked too seldom to be judged")
		}
		r.target(report.Of(7), !s.sent.below(recallTarget) && s.degraded.atMost(failureShare), r.proves(s.degraded),
			"%s: %.0f searches have recall %.4f; partial, late or an error outside grace: %s", name, s.sent.n, s.sent.value(), s.degraded)
	}
	r.atMost(report.Of(4), 0, late, set.Collection()+": late replies from unharmed servers")
	for _, e := range r.Estimates {
		if e.Collection != set.Collection() {
			continue
		}
		if v := report.Of(history.TruthPromise); fullOnly.below(e.Recall - estimateSlack) {
			v.breach("%s: server %d measured a recall of %.3f, and full replies had %.3f", e.Collection, e.Server, e.Recall, fullOnly.value())
		} else {
			r.target(v, !delivered.below(e.Recall-estimateSlack), r.proves(late), "%s: server %d measured a recall of %.3f, and clients got %.3f", e.Collection, e.Server, e.Recall, delivered.value())
		}
	}
}

// checkProbe checks one reply by itself. It returns its recall, given the distance of the last true
// neighbour, and whether it has the row that it was for, or else only rows that are as near.
func checkProbe(set *datasets.Set, p *history.Probe, asked []float32, limit float64, report Report) (recall float64, hasOwn bool) {
	hits, k := p.Query.Hits, p.Query.K()
	switch {
	case p.Malformed:
		report.Of(4).breach("%s: %s", p, p.Error)
	case blamesRequest(p.Error):
		report.Of(history.CodePromise).breach("%s: %s", p, p.Error)
	case p.Full() && (len(hits) < k || len(p.Query.Missing) > 0):
		report.Of(6).breach("%s is full, but has %d of %d hits and names %v", p, len(hits), k, p.Query.Missing)
	}
	seen, before, found, atZero := map[uint64]bool{}, math.Inf(-1), 0, 0
	for i, hit := range hits {
		if i >= k || seen[hit.ID] || hit.ID >= uint64(set.Rows) {
			report.Of(5).breach("%s has id %d twice, or beyond k, or without its being stored", p, hit.ID)
			return 0, true
		}
		seen[hit.ID] = true
		exact, rounding := set.Measure(asked, set.Row(int(hit.ID)))
		rounding *= math.Max(1, float64(set.Dim)/256) // a longer sum rounds more often
		if math.Abs(float64(hit.Distance)-exact) > rounding+math.SmallestNonzeroFloat32 || exact+2*rounding < before {
			report.Of(5).breach("%s has id %d at %v, where it is at %v and the hit before it at %v", p, hit.ID, hit.Distance, exact, before)
			return 0, true
		}
		if before = exact; exact <= limit+rounding {
			found++
		}
		if exact <= rounding {
			atZero++
		}
	}
	return float64(found) / float64(k), seen[uint64(set.OwnRow(p.Index))] || atZero == k
}

// exactDistances returns, for each query that was asked, the distances of its nearest rows in order.
func exactDistances(set *datasets.Set, probes []*history.Probe) map[question][]float64 {
	truths, most := map[question][]float64{}, 0
	var questions []question
	for _, p := range probes {
		if q := (question{p.Sort, p.Index}); truths[q] == nil {
			truths[q], questions = []float64{}, append(questions, q)
		}
		if p.Query.K() > most {
			most = p.Query.K()
		}
	}
	nearest := make([][]float64, len(questions))
	parallel.OnEachCore(len(questions), func(i int) {
		asked, best := set.Queries()[questions[i].sort][questions[i].index], []float64{}
		for row := 0; row < set.Rows; row++ {
			if distance, _ := set.Measure(asked, set.Row(row)); len(best) < most || distance < best[most-1] {
				best = insert(best, most, sort.SearchFloat64s(best, distance), distance)
			}
		}
		nearest[i] = best
	})
	for i, q := range questions {
		truths[q] = nearest[i]
	}
	return truths
}
