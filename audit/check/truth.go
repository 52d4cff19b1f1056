package check

import (
	"math"
	"sort"
	"time"

	"trellis/audit/history"
	"trellis/audit/parallel"
)

// window is the span over which recall is averaged.
const window = 10 * time.Second

// truth is the result of exact search over the vectors that were certainly live all through a
// search. One that was being written meanwhile is neither required nor held against the reply.
type truth struct {
	nearest   []*write
	distances []float32
}

// fresh searches are the ones scored for recall, since a search for a stored vector is easier.
func (s *search) fresh() bool { return s.Query.Aim == history.Fresh }

// short reports whether a full reply has fewer hits than were asked for.
func (s *search) short() bool { return s.Full() && len(s.Query.Hits) < s.Query.K() }

func (c *collection) findTruths() {
	byWindow := map[history.Time][]*search{}
	for _, s := range c.searches {
		if s.fresh() || s.short() {
			start := s.Sent.Truncate(window)
			byWindow[start] = append(byWindow[start], s)
		}
	}
	for start, searches := range byWindow {
		live, vectors := c.liveIn(start, start+window)
		searches := searches
		parallel.OnEachCore(len(searches), func(i int) { searches[i].truth = exactSearch(searches[i], live, vectors) })
	}
}

// liveIn returns the upserts in force at some time in a span, with their vectors side by side.
func (c *collection) liveIn(from, to history.Time) (live []*write, vectors []history.Vector) {
	for _, r := range c.registers {
		for _, w := range r.writes {
			if w.vector != nil && w.applied < to && from < w.held {
				live, vectors = append(live, w), append(vectors, *w.vector)
			}
		}
	}
	return live, vectors
}

func exactSearch(s *search, live []*write, vectors []history.Vector) *truth {
	t, k := &truth{}, s.Query.K()
	limit := float32(math.Inf(1))
	for i := range vectors {
		distance := s.distance(&vectors[i])
		if distance >= limit || !live[i].surelyHeld(s.Op) {
			continue
		}
		at := sort.Search(len(t.distances), func(j int) bool { return t.distances[j] > distance })
		t.nearest, t.distances = insert(t.nearest, k, at, live[i]), insert(t.distances, k, at, distance)
		if len(t.distances) == k {
			limit = t.distances[k-1]
		}
	}
	return t
}

// insert adds to a list that keeps only its first k.
func insert[T any](list []T, k, at int, value T) []T {
	if len(list) < k {
		list = append(list, value)
	}
	copy(list[at+1:], list[at:])
	list[at] = value
	return list
}

// recall is the share of the true neighbours that a reply holds. Ties count.
func (s *search) recall() float64 {
	wanted := len(s.truth.distances)
	if wanted == 0 {
		return 1
	}
	limit, found := s.truth.distances[wanted-1], 0
	for i, hit := range s.Query.Hits {
		near := hit.Distance <= limit || s.isAt(hit.Distance, s.truth.nearest[wanted-1].vector)
		if source := s.sources[i]; near && source != nil && source.maybeHeld(s.Op) && found < wanted {
			found++
		}
	}
	return float64(found) / float64(wanted)
}

// mean accumulates an average.
type mean struct{ n, sum, squares float64 }

func (m *mean) add(x float64) { m.n, m.sum, m.squares = m.n+1, m.sum+x, m.squares+x*x }

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}

func (m mean) value() float64 { return m.sum / m.n }

// below reports whether the average is under a target by more than three standard errors.
func (m mean) below(target float64) bool {
	variance := math.Max(0, m.squares/m.n-m.value()*m.value())
	return m.n >= minSample && m.value()+3*math.Sqrt(variance/m.n) < target
}

// minSample is the fewest searches from which an average is judged.
const minSample = 30

// windows is an average for each window, by its start.
type windows map[history.Time]mean

func (w windows) add(at history.Time, x float64) {
	m := w[at.Truncate(window)]
	m.add(x)
	w[at.Truncate(window)] = m
}

// summary returns the average over all the windows, and the lowest in any one.
func (w windows) summary() (all mean, lowest float64) {
	lowest = math.NaN()
	for _, m := range w {
		all = mean{all.n + m.n, all.sum + m.sum, all.squares + m.squares}
		if m.n >= minSample && !(lowest <= m.value()) {
			lowest = m.value()
		}
	}
	return all, lowest
}
