package filters

// This file judges the calls that must account for every match: scrolls and counts.

import (
	"fmt"
	"math/rand"
	"net/http"

	"trellis/audit/api"
	"trellis/audit/history"
)

// Everything is the absence of a filter.
var Everything = Filter{Kind: "none", Holds: func(*Payload) bool { return true }}

// Point is one item of a scroll. It has a Vector only if the reply had one.
type Point struct {
	ID      int
	Vector  *history.Vector
	Payload Payload
}

// JudgeListing returns what is wrong with a list of all the points that matched during s.
func (l *Ledger) JudgeListing(s *Search, points []Point) (wrongs []string) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	listed := map[int]bool{}
	for i, p := range points {
		explained := false
		for _, v := range l.during(p.ID, s) {
			explained = explained || v.matches(s.Filter) && v.Payload == p.Payload && (p.Vector == nil || *p.Vector == *v.Vector)
		}
		if listed[p.ID] = true; i > 0 && p.ID <= points[i-1].ID {
			wrongs = append(wrongs, l.describe(p.ID, s, "came twice or out of order"))
		} else if !explained {
			wrongs = append(wrongs, l.describe(p.ID, s, fmt.Sprint("was listed with the payload ", p.Payload)))
		}
	}
	for id := range l.versions {
		if matching, all := l.tally(id, s); matching == all && !listed[id] {
			wrongs = append(wrongs, l.describe(id, s, "was left out"))
		}
	}
	return wrongs
}

// CountBounds returns the least and the most that a count during s may be.
func (l *Ledger) CountBounds(s *Search) (least, most int) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for id := range l.versions {
		matching, all := l.tally(id, s)
		if matching > 0 {
			most++
		}
		if matching == all {
			least++
		}
	}
	return least, most
}

// tally counts the versions that an id can have had during s.
func (l *Ledger) tally(id int, s *Search) (matching, all int) {
	versions := l.during(id, s)
	for i := range versions {
		if versions[i].matches(s.Filter) {
			matching++
		}
	}
	return matching, len(versions)
}

// list scrolls through the matches of a filter, or counts them, by either API.
func (c *Clients) list(filter Filter) {
	s, kind, qdrant := &Search{Filter: filter, Sent: c.Log.Now()}, "counts", rand.Intn(2) == 0
	var wrongs []string
	if rand.Intn(2) == 0 {
		points, err := scroll(func(from any) ([]Point, any, error) { return c.page(filter, from, qdrant) })
		if s.Done, kind = c.Log.Now(), "scrolls"; err != nil {
			return
		}
		wrongs = c.ledger.JudgeListing(s, points)
	} else {
		count, err := c.count(filter, qdrant)
		if s.Done = c.Log.Now(); err != nil {
			return
		}
		if least, most := c.ledger.CountBounds(s); count < least || count > most {
			wrongs = []string{fmt.Sprintf("it gave %d, and not %d to %d", count, least, most)}
		}
	}
	if c.note(kind); len(wrongs) > 0 {
		c.Log.Mishap(history.PayloadPromise, fmt.Sprintf("one of the %s [%.3f, %.3f] with %v (by Qdrant's API: %t). First of %d faults: %s",
			kind, s.Sent.Seconds(), s.Done.Seconds(), filter.JSON, qdrant, len(wrongs), wrongs[0]))
	}
}

func scroll(page func(from any) (points []Point, next any, err error)) (all []Point, err error) {
	for from := any(nil); ; {
		points, next, err := page(from)
		if all, from = append(all, points...), next; err != nil || next == nil {
			return all, err
		}
	}
}

type page struct {
	Points []Point
	Next   any
}

func (c *Clients) page(filter Filter, from any, qdrant bool) ([]Point, any, error) {
	limit := 1 << rand.Intn(13)
	if qdrant {
		return c.qdrantPage(filter, from, limit)
	}
	var reply page
	err := c.post(c.AnyURL()+"/scroll", object{"filter": filter.JSON, "from": from, "limit": limit, "deadline_ms": 5000}, &reply)
	return reply.Points, reply.Next, err
}

func (c *Clients) count(filter Filter, qdrant bool) (int, error) {
	var reply struct{ Count int }
	var err error
	if qdrant {
		err = c.askQdrant(http.MethodPost, "/count", object{"filter": filter.JSON}, &reply)
	} else {
		err = c.post(c.AnyURL()+"/count", object{"filter": filter.JSON, "deadline_ms": 5000}, &reply)
	}
	return reply.Count, err
}

// deleteByFilter deletes some ids by their stamps. The filter also has stamps that other ids have lost,
// and those ids must stay.
func (c *Clients) deleteByFilter(states [][2]State, others []int) history.Outcome {
	if len(others) > insertBatch {
		others = others[len(others)-insertBatch:]
	}
	stamps := c.ledger.FormerStamps(others)
	for _, state := range states {
		stamps = append(stamps, state[0].Payload.Stamp)
	}
	var reply struct{ Count int }
	url, filter := c.AnyURL()+"/delete-by-filter", object{"must": object{"key": "stamp", "match": object{"any": stamps}}}
	err := c.post(url, object{"filter": filter, "deadline_ms": 5000}, &reply)
	if err == nil {
		if c.note("deletes by filter"); reply.Count != len(states) {
			c.Log.Mishap(history.PayloadPromise, fmt.Sprintf("%s deleted %d points, where %d matched", url, reply.Count, len(states)))
		}
	}
	return outcomeOf(err)
}

// outcomeOf is the outcome of every item of a call that succeeds only if all are saved.
func outcomeOf(err error) history.Outcome {
	if err == nil {
		return history.Saved
	} else if api.NotTaken(err) {
		return history.Refused
	}
	return history.Unknown
}

// JudgeCopy returns an error unless a collection has every point as it was at some time in a span.
func (c *Clients) JudgeCopy(url string, made history.Span) error {
	points, err := scroll(func(from any) ([]Point, any, error) {
		var reply page
		err := api.Await(patience, func() error { return c.post(url+"/scroll", object{"from": from, "limit": 2000}, &reply) })
		return reply.Points, reply.Next, err
	})
	if err != nil {
		return err
	}
	if wrongs := c.ledger.JudgeListing(&Search{Filter: Everything, Sent: made.From, Done: made.To}, points); len(wrongs) > 0 {
		return fmt.Errorf("it has %d points. First of %d faults: %s", len(points), len(wrongs), wrongs[0])
	}
	return nil
}
