// Package filters checks promise 17. A Ledger records every version that was sent for each point, with its
// times and outcome, and judges each filtered search by the versions that the points can have had during it.
package filters

import (
	"fmt"
	"math"
	"sort"
	"sync"

	"trellis/audit/history"
)

const never = history.Time(math.MaxInt64)

// Payload is what a point says of itself. No two versions have the same Stamp.
type Payload struct {
	Stamp   int32  `json:"stamp"`
	Shop    string `json:"shop"`
	Price   int    `json:"price,omitempty"` // absent if zero
	Tags    [2]int `json:"tags"`
	Colour  string `json:"colour"`
	Padding string `json:"padding"`
}

func (p Payload) String() string {
	return fmt.Sprintf("{stamp %d, shop %s, price %d, tags %v, colour %s, %d of padding}", p.Stamp, p.Shop, p.Price, p.Tags, p.Colour, len(p.Padding))
}

// State is a point at one time. An absent point has no Vector.
type State struct {
	Vector  *history.Vector
	Payload Payload
}

type version struct {
	State
	sent, saved history.Time
}

func (v version) String() string {
	return fmt.Sprintf("(live %t, %v, sent %.3f, saved %.3f)", v.Vector != nil, v.Payload, v.sent.Seconds(), v.saved.Seconds())
}

func (v *version) matches(f Filter) bool { return v.Vector != nil && f.Holds(&v.Payload) }

// Hit is one result. It has a Payload only if that was asked for.
type Hit struct {
	ID       int
	Distance float64
	Payload  *Payload
}

// Search is a request and its reply.
type Search struct {
	Filter             Filter
	Query              history.Vector
	K                  int
	Exact, WithPayload bool
	Sent, Done         history.Time
	Hits               []Hit
	Partial            bool
}

// Ledger has the versions of each id, oldest first. An id has one writer, which leaves it alone for good
// after an unknown outcome.
type Ledger struct {
	Form     history.Form
	mu       sync.RWMutex
	versions [][]version
}

// NewID returns an id that is absent.
func (l *Ledger) NewID() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.versions = append(l.versions, []version{{saved: -1}})
	return len(l.versions) - 1
}

// Send notes that a write is about to be sent.
func (l *Ledger) Send(id int, state State, now history.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.versions[id] = append(l.versions[id], version{state, now, never})
}

// End notes how the id's last write ended.
func (l *Ledger) End(id int, outcome history.Outcome, now history.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch last := len(l.versions[id]) - 1; outcome {
	case history.Saved:
		l.versions[id][last].saved = now
	case history.Refused:
		l.versions[id] = l.versions[id][:last]
	}
}

// Last returns what was last sent for an id, and not refused.
func (l *Ledger) Last(id int) State {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.versions[id][len(l.versions[id])-1].State
}

// FormerStamps returns the stamps that some ids had before their last writes, which were all saved.
func (l *Ledger) FormerStamps(ids []int) (stamps []int32) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, id := range ids {
		if former := l.versions[id][len(l.versions[id])-2]; former.Vector != nil {
			stamps = append(stamps, former.Payload.Stamp)
		}
	}
	return stamps
}

func (l *Ledger) describe(id int, s *Search, what string) string {
	return fmt.Sprintf("id %d %s, and its versions were %v", id, what, l.during(id, s))
}

// during returns the versions that an id can have had during a search.
func (l *Ledger) during(id int, s *Search) []version {
	if id < 0 || id >= len(l.versions) {
		return nil
	}
	versions := l.versions[id]
	for versions[len(versions)-1].sent > s.Done {
		versions = versions[:len(versions)-1]
	}
	first := len(versions) - 1
	for versions[first].saved >= s.Sent {
		first--
	}
	return versions[first:]
}

// Judge returns what is wrong with a reply, and for a full one its recall.
func (l *Ledger) Judge(s *Search) (wrongs []string, recall float64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	wrong := func(id int, what string) { wrongs = append(wrongs, l.describe(id, s, what)) }
	shown := map[int]bool{}
	for i, hit := range s.Hits {
		if shown[hit.ID] || i >= s.K || i > 0 && hit.Distance < s.Hits[i-1].Distance {
			wrong(hit.ID, "came twice, beyond k or out of order")
		} else if !l.explains(s, hit) {
			wrong(hit.ID, fmt.Sprintf("was a hit at %v with the payload %v", hit.Distance, hit.Payload))
		}
		shown[hit.ID] = true
	}
	if s.Partial {
		return wrongs, 0
	}

	reach, missed := math.Inf(1), 0
	if len(s.Hits) >= s.K {
		reach = s.Hits[s.K-1].Distance
	}
	for _, m := range l.nearestMatches(s) {
		if shown[m.id] || m.distance >= reach {
			continue
		}
		if missed++; s.Exact || len(s.Hits) < s.K || m.isQuery && l.Form.FindsOwn() {
			wrong(m.id, fmt.Sprintf("matched at %v and was left out", m.distance))
		}
	}
	return wrongs, 1 - float64(missed)/float64(s.K)
}

// explains reports whether one version has the hit's distance and payload, and matches the filter.
func (l *Ledger) explains(s *Search, hit Hit) bool {
	for _, v := range l.during(hit.ID, s) {
		if !v.matches(s.Filter) || s.WithPayload && (hit.Payload == nil || *hit.Payload != v.Payload) {
			continue
		}
		if distance, rounding := l.Form.Measure(s.Query[:], v.Vector[:]); math.Abs(distance-hit.Distance) <= rounding {
			return true
		}
	}
	return false
}

type match struct {
	id       int
	distance float64 // at most
	isQuery  bool    // the query was its very vector throughout
}

// nearestMatches returns the nearest k of the points that lived and matched all through a search.
func (l *Ledger) nearestMatches(s *Search) (matches []match) {
points:
	for id := range l.versions {
		m, versions := match{id, math.Inf(-1), true}, l.during(id, s)
		for i := range versions {
			v := &versions[i]
			if !v.matches(s.Filter) {
				continue points
			}
			distance, rounding := l.Form.Measure(s.Query[:], v.Vector[:])
			m.distance, m.isQuery = math.Max(m.distance, distance+rounding), m.isQuery && *v.Vector == s.Query
		}
		matches = append(matches, m)
	}
	sort.Slice(matches, func(i, j int) bool { return matches[i].distance < matches[j].distance })
	if len(matches) > s.K {
		return matches[:s.K]
	}
	return matches
}
