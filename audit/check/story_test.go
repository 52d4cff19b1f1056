package check

import (
	"sort"
	"time"

	"trellis/audit/datasets"
	"trellis/audit/history"
)

const (
	testRows      = 200
	homePartition = 1
	oddPartition  = 2 // holds the vectors with odd keys
)

// story writes the history of a faultless store, one step after another, for a test to doctor.
type story struct {
	history.History
	space *history.Space
	live  map[uint64]history.Key
	now   history.Time
	keys  history.Key
}

func newStory() *story {
	s := &story{space: history.NewSpace(1), live: map[uint64]history.Key{}, keys: 1 << 32}
	s.Setup = history.Setup{Seed: 1, Collections: []history.Collection{{Name: "c", Rows: testRows}}}
	for id := uint64(0); id < testRows; id++ {
		s.live[id] = history.Key(id)
	}
	s.get(s.ids()...)
	s.upsert(1000, history.Saved)
	return s
}

func partitionOf(key history.Key) int { return homePartition + int(key%2) }

func (s *story) ids() (ids []uint64) {
	seen := map[uint64]bool{}
	for _, op := range s.Ops {
		for _, item := range op.Items {
			seen[item.ID] = true
		}
	}
	for id := range s.live {
		seen[id] = true
	}
	for id := range seen {
		ids = append(ids, id)
	}
	return ids
}

func (s *story) step(kind history.Kind, items ...history.Item) *history.Op {
	op := &history.Op{Kind: kind, Collection: "c", Sent: s.now, Done: s.now + time.Millisecond, Items: items}
	s.Ops, s.now = append(s.Ops, op), s.now+2*time.Millisecond
	return op
}

// upsert sends a new vector, which the store keeps only if the outcome is saved.
func (s *story) upsert(id uint64, outcome history.Outcome) history.Key {
	s.keys += 2
	s.step(history.Upsert, history.Item{ID: id, Vector: s.keys, Outcome: outcome, Partition: partitionOf(s.keys)})
	if outcome == history.Saved {
		s.live[id] = s.keys
	}
	return s.keys
}

// saveBesideUnknown sends an upsert that never happens, and then saves a vector right beside its
// own. Under the cosine, only rounding tells the two apart.
func (s *story) saveBesideUnknown(id uint64, metric string) history.Key {
	s.Setup.Form.Metric = metric
	unknown := s.upsert(id, history.Unknown)
	a, saved := s.space.Vector(unknown), unknown.Nudged(0)
	b := s.space.Vector(saved)
	if gap, rounding := s.Setup.Form.Measure(a[:], b[:]); (gap <= rounding) != (metric == "cosine") {
		panic("the vectors are not as near as the story needs")
	}
	s.step(history.Upsert, history.Item{ID: id, Vector: saved, Outcome: history.Saved, Partition: partitionOf(saved)})
	s.live[id] = saved
	return saved
}

func (s *story) delete(id uint64, outcome history.Outcome) {
	s.step(history.Delete, history.Item{ID: id, Outcome: outcome, Partition: homePartition})
	if outcome == history.Saved {
		delete(s.live, id)
	}
}

func (s *story) get(ids ...uint64) *history.Op {
	var items []history.Item
	for _, id := range ids {
		item := history.Item{ID: id}
		if key, ok := s.live[id]; ok {
			vector := s.space.Vector(key)
			item.Found, item.Partition = history.PrintOf(vector[:]), partitionOf(key)
		}
		items = append(items, item)
	}
	return s.step(history.Get, items...)
}

func (s *story) export() *history.Op {
	op := s.get(s.ids()...)
	op.Kind, op.Count = history.Export, len(s.live)
	return op
}

func (s *story) count() *history.Op {
	op := s.step(history.Count)
	op.Count, op.Current = len(s.live), true
	return op
}

func (s *story) list() *history.Op {
	op := s.step(history.List)
	op.Page = &history.Page{Through: 1 << 63}
	for id := range s.live {
		op.Page.IDs = append(op.Page.IDs, id)
	}
	sort.Slice(op.Page.IDs, func(i, j int) bool { return op.Page.IDs[i] < op.Page.IDs[j] })
	return op
}

// layout puts a partition on some of five servers, each named after one of four zones.
func (s *story) layout(urls ...string) {
	zones := map[string]string{"a1": "a", "a2": "a", "b1": "b", "c1": "c", "d1": "d"}
	s.Layouts = append(s.Layouts, history.Layout{Replicas: map[int][]string{homePartition: urls}, Zones: zones})
}

func (s *story) probeInTwoZones() {
	s.layout("a1", "b1", "a2")
	last := &s.Layouts[len(s.Layouts)-1]
	last.At, last.Probes = s.now, []int{homePartition}
}

// withoutMetadata has the one server that is left answer a write and a search, late in an outage.
func (s *story) withoutMetadata(outcome history.Outcome, partial bool) {
	s.Setup.Servers = make([]string, 3)
	s.fault(history.Fault{Servers: []int{1, 2}, Severe: true, NoMetadata: true}, func() {
		s.now += outageWindow
		s.upsert(1, outcome)
		s.ask(0).Query.Partial = partial
	})
}

// search answers exactly, but for the nearest skip vectors.
func (s *story) search(aim history.Aim, target uint64, key history.Key, skip int) *history.Op {
	q := &history.Query{Aim: aim, Target: target, Vector: key, Deadline: history.DefaultDeadline}
	asked := s.space.Asked(q)
	for id, key := range s.live {
		vector := s.space.Vector(key)
		distance := (&search{form: s.Setup.Form, asked: asked}).distance(&vector)
		q.Hits = append(q.Hits, history.Hit{ID: id, Distance: distance})
	}
	sort.Slice(q.Hits, func(i, j int) bool { return q.Hits[i].Distance < q.Hits[j].Distance })
	q.Hits = q.Hits[skip : skip+history.K]
	op := s.step(history.Search)
	op.Query = q
	return op
}

func (s *story) seek(id uint64, key history.Key) *history.Op {
	return s.search(history.Own, id, key, 0)
}

func (s *story) ask(skip int) *history.Op {
	s.keys += 2
	return s.search(history.Fresh, 0, s.keys, skip)
}

// as has the store believe, for a while, that an id holds a vector.
func (s *story) as(id uint64, key history.Key, during func()) {
	before, had := s.live[id]
	s.live[id] = key
	during()
	if delete(s.live, id); had {
		s.live[id] = before
	}
}

// without has a partition lose its majority, and runs during once the grace period is over.
func (s *story) without(partition int, during func()) {
	s.fault(history.Fault{Name: "outage", Servers: []int{1, 2}, Severe: true, Lost: []int{partition}}, during)
}

// fault runs during a second after the fault's grace period, and then repairs it.
func (s *story) fault(f history.Fault, during func()) {
	f.Began, f.Struck = s.now, s.now
	s.now += grace + time.Second
	during()
	f.Lifted, f.Ended, f.Settled = s.now, s.now, s.now
	s.Faults = append(s.Faults, f)
}

// revive has two disks lost, after some writes that the third replica missed.
func (s *story) revive(missed func()) {
	s.now += time.Second
	span := &history.Span{From: s.now}
	missed()
	span.To = s.now
	s.fault(history.Fault{Name: "revive", Severe: true, Forfeit: span}, func() {})
}

// probe asks a hard collection for its own rows, and answers exactly, but for the nearest skip rows.
func (s *story) probe(skip int) {
	sets, _ := datasets.Select("small")
	set := sets[0].Make(s.Setup.Seed)
	for index, asked := range set.Queries()[datasets.Own][:minSample] {
		q := &history.Query{Deadline: set.Deadline}
		for row := 0; row < set.Rows; row++ {
			distance, _ := set.Measure(asked, set.Row(row))
			q.Hits = append(q.Hits, history.Hit{ID: uint64(row), Distance: float32(distance)})
		}
		sort.Slice(q.Hits, func(i, j int) bool { return q.Hits[i].Distance < q.Hits[j].Distance })
		q.Hits = q.Hits[skip : skip+history.K]
		op := history.Op{Kind: history.Search, Collection: set.Collection(), Sent: s.now, Done: s.now, Query: q}
		s.Probes = append(s.Probes, &history.Probe{Op: op, Sort: datasets.Own, Index: index})
	}
}

// end reads everything back and audits, unless the story has done so itself.
func (s *story) end() *history.History {
	if s.Audits == nil {
		s.get(s.ids()...).ReadBack = true
		s.Audits = []history.Audit{{Collection: "c", Live: len(s.live)}}
	}
	return &s.History
}

func times(n int, do func(i int)) {
	for i := 0; i < n; i++ {
		do(i)
	}
}
