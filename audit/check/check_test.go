package check

import (
	"math"
	"strings"
	"testing"
	"time"

	. "trellis/audit/history"
)

// Histories that look odd but keep every promise.
var honest = map[string]func(*story){
	"plain use": func(s *story) {
		s.seek(1, s.upsert(1, Saved))
		s.seek(1, 1)
		s.delete(2, Saved)
		s.seek(2, 2)
		s.upsert(3, Refused)
		s.get(1, 2, 3)
		s.export()
		s.count()
		times(50, func(int) { s.ask(0) })
	},
	"listings before and after an unknown delete happens": func(s *story) {
		s.delete(1, Saved)
		s.delete(2, Unknown)
		s.list()
		delete(s.live, 2)
		s.list()
	},
	"damage that is refused, or hits nothing": func(s *story) {
		s.Restores = []Restore{{Exists: true}, {Damage: "a bit", Error: "damaged"}, {Damage: "a bit", Exists: true}}
	},
	"a replica that is joined by its successor in the same zone": func(s *story) { s.layout("a1", "b1", "c1", "a2") },
	"a probe in two zones during a fault":                        func(s *story) { s.fault(Fault{}, s.probeInTwoZones) },
	"service without the metadata":                               func(s *story) { s.withoutMetadata(Saved, false) },
	"an unknown upsert that never happens": func(s *story) {
		s.seek(1, s.upsert(1, Unknown))
	},
	"a saved vector that only rounding tells from that of an unknown upsert": func(s *story) {
		s.seek(1, s.saveBesideUnknown(1, "cosine"))
		s.get(1)
	},
	"an unknown upsert that happens after a later one": func(s *story) {
		late := s.upsert(1, Unknown)
		s.upsert(1, Saved)
		s.get(1)
		s.live[1] = late
		s.seek(1, late)
	},
	"an unknown delete that happens late": func(s *story) {
		s.delete(1, Unknown)
		key := s.upsert(1, Saved)
		delete(s.live, 1)
		s.seek(1, key)
	},
	"a hit on an id whose delete is under way": func(s *story) {
		search := s.seek(1, 1)
		s.delete(1, Saved)
		search.Done = s.now
	},
	"a hit on a vector that has left a lost partition": func(s *story) {
		key := s.upsert(1, Saved)
		s.Ops[len(s.Ops)-1].Items[0].Partition = 3
		s.Layouts = []Layout{{At: s.now, Reassignments: 1}}
		s.without(3, func() { s.seek(1, key) })
	},
	"a hit at the distance of both the old vector and the new": func(s *story) {
		s.step(Upsert, Item{ID: 1, Vector: Key(1).Nudged(1), Outcome: Unknown})
		s.live[1] = Key(1).Nudged(1)
		s.get(1)
		before, after := s.space.Vector(1), s.space.Vector(s.live[1])
		key := s.keys + 1
		for ; ; key++ {
			asked := s.space.Vector(key)
			if d := asked.Distance(&after); d < 5 && alike(d, asked.Distance(&before)) {
				break
			}
		}
		s.search(Fresh, 0, key, 0)
	},
	"an id that is overwritten with a distant vector": func(s *story) {
		s.live[1] = s.upsert(1, Unknown)
		s.seek(1, 1)
	},
	"a revival that loses what its last replica lacked": func(s *story) {
		s.revive(func() {
			s.upsert(2000, Saved)
			s.upsert(1, Saved)
			s.delete(2, Saved)
			s.get(1, 2, 2000)
		})
		delete(s.live, 2000)
		s.live[1], s.live[2] = 1, 2
		s.seek(1, 1)
		s.seek(2, 2)
		s.export()
	},
	"an id that is overwritten with a duplicate of the last hit": func(s *story) {
		delete(s.live, 1)
		search := s.seek(1, 1)
		last := &search.Query.Hits[K-1]
		last.Distance = math.Nextafter32(last.Distance, 2*last.Distance)
		s.live[1] = Key(last.ID)
		s.step(Upsert, Item{ID: 1, Vector: s.live[1], Outcome: Saved}).Sent = search.Sent - time.Microsecond
	},
	"a write that one fault stalls in its grace, and then the next": func(s *story) {
		s.fault(Fault{Name: "kill", Servers: []int{1}}, func() {})
		s.upsert(1, Saved)
		s.now += 1500 * time.Millisecond
		s.Ops[len(s.Ops)-1].Done = s.now + 1500*time.Millisecond
		s.fault(Fault{Name: "isolate", Servers: []int{1}}, func() {})
	},
	"exact answers in a hard collection": func(s *story) { s.probe(0) },
	"a partial reply that names what it lacks": func(s *story) {
		s.without(oddPartition, func() {
			q := s.search(Own, 1, 1, 1).Query
			q.Partial, q.Missing = true, []int{oddPartition}
		})
	},
}

// Histories that break a promise, with words that the verdict must hold.
var doctored = []struct {
	name    string
	promise int
	words   string
	tell    func(*story)
}{
	{"a lost insert", 1, "showed id 1000", func(s *story) { delete(s.live, 1000) }},
	{"a lost overwrite", 1, "showed id 1", func(s *story) { s.upsert(1, Saved); s.live[1] = 1 }},
	{"a lost delete", 1, "showed id 1", func(s *story) { s.delete(1, Saved); s.live[1] = 1 }},
	{"a revival that loses an earlier write", 1, "showed id 1000", func(s *story) {
		s.revive(func() { s.upsert(1, Saved) })
		delete(s.live, 1000)
	}},
	{"a revival that loses a later write", 1, "showed id 2", func(s *story) {
		s.revive(func() { s.upsert(1, Saved) })
		s.upsert(2, Saved)
		s.live[2] = 2
	}},
	{"a revival that goes back too far", RevivalPromise, "cannot have had", func(s *story) {
		s.upsert(1, Saved)
		s.revive(func() { s.upsert(1, Saved) })
		s.live[1] = 1
	}},
	{"too much memory", BudgetPromise, "257 MiB of memory", func(s *story) { s.Usages = []Usage{{Budget: 256 * mib, Memory: 257 * mib}} }},
	{"a log that is never trimmed", BudgetPromise, "300 MiB of log", func(s *story) { s.Usages = []Usage{{Budget: 256 * mib, Log: 300 * mib}} }},
	{"files that are never deleted", BudgetPromise, "900 MiB of files", func(s *story) { s.Usages = []Usage{{Budget: 256 * mib, Disk: 900 * mib}} }},
	{"a panic", BudgetPromise, "panicked", func(s *story) { s.Usages = []Usage{{Panics: []string{"panicked"}}} }},
	{"a write that is answered late", OutcomesPromise, "MISSED: writes", func(s *story) {
		s.upsert(1, Saved)
		s.now += 6 * time.Second
		s.Ops[len(s.Ops)-1].Done = s.now
	}},
	{"an invalid batch that writes", NothingWrittenPromise, "seen", func(s *story) { s.Mishaps = []Mishap{{Promise: NothingWrittenPromise, What: "seen"}} }},
	{"a largest batch that is refused", LimitsPromise, "seen", func(s *story) { s.Mishaps = []Mishap{{Promise: LimitsPromise, What: "seen"}} }},
	{"a fatal SIGHUP", SignalPromise, "seen", func(s *story) { s.Mishaps = []Mishap{{Promise: SignalPromise, What: "seen"}} }},
	{"a hard collection's own vector not found", 2, "whose vector it was for", func(s *story) { s.probe(1) }},
	{"a hard collection's wrong distance", 5, "where it is at", func(s *story) { s.probe(0); s.Probes[0].Query.Hits[3].Distance *= 1.001 }},
	{"a hard collection's poor recall", 6, "full replies have recall 0.8", func(s *story) { s.probe(2) }},
	{"a hard collection's late replies", 7, "MISSED: data-small", func(s *story) { s.probe(0); s.Probes[0].Done += time.Minute }},
	{"a measured recall that flatters", TruthPromise, "measured a recall of 0.990", func(s *story) {
		s.probe(5)
		s.Estimates = []Estimate{{Collection: "data-small", Recall: 0.99}}
	}},
	{"a saved vector not found, beside that of an unknown upsert", 2, "lacked id 1", func(s *story) {
		s.search(Own, 1, s.saveBesideUnknown(1, "cosine"), 1)
	}},
	{"another id at the distance of a saved vector", 2, "lacked id 1", func(s *story) {
		s.seek(1, s.saveBesideUnknown(1, "cosine")).Query.Hits[0].ID = 1000
	}},
	{"an unknown upsert's vector for a saved one that is more than rounding away", 2, "lacked id 1", func(s *story) {
		saved := s.saveBesideUnknown(1, "l2")
		s.as(1, saved.Origin(), func() { s.seek(1, saved) })
	}},
	{"a damaged vector", 1, "nobody had sent", func(s *story) { s.get(1).Items[0].Found += 2 }},
	{"a refused delete that happens", 1, "showed id 1", func(s *story) { s.delete(1, Refused); delete(s.live, 1) }},
	{"no read-back", 1, "read back", func(s *story) { s.Audits = []Audit{} }},
	{"two replicas on one server", 1, "partition 1", func(s *story) {
		s.Layouts = []Layout{{Replicas: map[int][]string{1: {"a", "b", "a"}}}}
	}},

	{"a saved vector not found", 2, "lacked id 1", func(s *story) { s.search(Own, 1, s.upsert(1, Saved), 1) }},
	{"duplicates merged", 2, "lacked id 2000", func(s *story) {
		s.step(Upsert, Item{ID: 2000, Vector: 1, Outcome: Saved})
		s.seek(2000, 1)
		s.live[2000] = 1
	}},
	{"noise defeats one search in five", 2, "with noise", func(s *story) {
		times(testRows, func(i int) { s.search(Noisy, uint64(i), Key(i), i%5/4) })
	}},

	{"a deleted id returned", 3, "returned id 1", func(s *story) {
		s.delete(1, Saved)
		s.as(1, 1, func() { s.seek(1, 1).Query.Partial = true })
	}},
	{"an id ranked by its old vector", 3, "returned id 1", func(s *story) {
		s.upsert(1, Saved)
		s.as(1, 1, func() { s.seek(1, 1) })
	}},
	{"a search that lags behind a get", 3, "showed it gone", func(s *story) {
		s.delete(1, Unknown)
		delete(s.live, 1)
		s.get(1)
		s.as(1, 1, func() { s.seek(1, 1) })
	}},
	{"a get that goes back in time", 3, "linearizable", func(s *story) {
		s.as(1, s.upsert(1, Unknown), func() { s.get(1) })
	}},
	{"a search sees a write that never happens", 3, "linearizable", func(s *story) {
		key := s.upsert(1, Unknown)
		s.as(1, key, func() { s.seek(1, key) })
	}},
	{"a search that goes back to an overwritten vector", 3, "linearizable", func(s *story) {
		key := s.upsert(1, Unknown)
		s.as(1, key, func() { s.seek(1, key) })
		s.seek(1, 1)
		s.live[1] = key
	}},
	{"a get that lags behind a search", 3, "linearizable", func(s *story) {
		key := s.upsert(1, Unknown)
		s.as(1, key, func() { s.seek(1, key) })
		s.get(1)
		s.live[1] = key
	}},
	{"an id that vanishes while it is overwritten", 3, "vanished", func(s *story) {
		s.step(Upsert, Item{ID: 1, Vector: Key(1).Nudged(1), Outcome: Unknown})
		times(50, func(i int) { s.search(Own, 1, 1, i%2) })
	}},
	{"one search that loses an id to an overwrite", 3, "lost id 1", func(s *story) {
		s.step(Upsert, Item{ID: 1, Vector: Key(1).Nudged(1), Outcome: Unknown})
		s.live[1] = Key(1).Nudged(1)
		s.search(Own, 1, 1, 1)
	}},
	{"an unknown write that happens twice", 3, "linearizable", func(s *story) {
		s.delete(1, Unknown)
		delete(s.live, 1)
		s.get(1)
		s.upsert(1, Saved)
		delete(s.live, 1)
	}},

	{"a reply to another request", 4, "malformed", func(s *story) {
		op := s.get(1)
		op.Error, op.Malformed = "malformed reply", true
	}},
	{"a late reply", 4, "MISSED: late", func(s *story) { s.ask(0).Done += DefaultDeadline }},

	{"an id twice", 5, "twice", func(s *story) { hits := s.ask(0).Query.Hits; hits[1] = hits[0] }},
	{"hits out of order", 5, "order", func(s *story) { hits := s.ask(0).Query.Hits; hits[0], hits[1] = hits[1], hits[0] }},
	{"an inexact distance", 5, "no vector", func(s *story) { s.ask(0).Query.Hits[0].Distance *= 0.999 }},
	{"an id from nowhere", 5, "no vector", func(s *story) { s.ask(0).Query.Hits[0].ID = 5000 }},

	{"full replies of poor recall", 6, "have recall 0.9000", func(s *story) { times(50, func(int) { s.ask(1) }) }},
	{"one bad window", 6, "window from 10s", func(s *story) {
		times(500, func(int) { s.ask(0) })
		s.now += 10 * time.Second
		times(50, func(int) { s.ask(1) })
	}},
	{"a short full reply", 6, "only 9", func(s *story) { q := s.ask(0).Query; q.Hits = q.Hits[:9] }},
	{"a full reply that names a partition", 6, "names", func(s *story) { s.ask(0).Query.Missing = []int{1} }},

	{"errors pull recall down", 7, "MISSED: c: 55 searches have recall 0.9091", func(s *story) {
		times(50, func(int) { s.ask(0) })
		times(5, func(int) { s.ask(0).Error = "503" })
	}},
	{"too many partial replies", 7, "MISSED: c: partial", func(s *story) {
		times(200, func(i int) { s.ask(0).Query.Partial = i == 0 })
	}},

	{"a refused write in a search", 8, "refused", func(s *story) {
		key := s.upsert(1, Refused)
		s.as(1, key, func() { s.seek(1, key) })
	}},
	{"a refused write in a get", 8, "refused", func(s *story) { s.live[1] = s.upsert(1, Refused) }},
	{"saved with no majority", 8, "no majority", func(s *story) { s.without(homePartition, func() { s.upsert(1, Saved) }) }},
	{"a write refused just before the repair", 8, "MISSED: writes resumed within 3.00 s of kill", func(s *story) {
		s.fault(Fault{Name: "kill", Servers: []int{1}}, func() { s.upsert(1, Refused); s.now += time.Millisecond })
	}},
	{"a write stalled by the repair", 8, "MISSED: writes resumed within 3.00 s of the repair", func(s *story) {
		s.fault(Fault{Name: "kill", Servers: []int{1}}, func() { s.upsert(1, Saved) })
		s.now += 3 * time.Second
		s.Ops[len(s.Ops)-1].Done = s.now
	}},
	{"a stale payload", PayloadPromise, "stale", func(s *story) { s.Mishaps = []Mishap{{Promise: PayloadPromise, What: "stale"}} }},
	{"old bytes in a file", ErasurePromise, "left", func(s *story) { s.Mishaps = []Mishap{{Promise: ErasurePromise, What: "left"}} }},
	{"no recovery", 8, "stuck", func(s *story) { s.Mishaps = []Mishap{{Promise: 8, What: "stuck"}} }},

	{"full despite a lost partition", 9, "was full, but sought", func(s *story) {
		s.without(oddPartition, func() { s.search(Own, 1, 1, 1) })
	}},
	{"full under dot, without a neighbour in a lost partition", 9, "full under dot", func(s *story) {
		s.Setup.Form.Metric = "dot"
		s.without(oddPartition, func() { s.ask(K) })
	}},
	{"served by a minority", 9, "was full, with id", func(s *story) {
		s.without(oddPartition, func() { s.ask(0) })
	}},
	{"served by a minority, after reassignments have ended", 9, "was full, with id 1 ", func(s *story) {
		s.get(3).Items[0].Partition = 3
		s.Layouts = []Layout{{At: s.now, Reassignments: 1}}
		s.now += time.Minute
		s.get(1)
		s.without(oddPartition, func() { s.seek(1, 1) })
	}},
	{"partial but unnamed", 9, "named []", func(s *story) {
		s.without(oddPartition, func() { s.search(Own, 1, 1, 1).Query.Partial = true })
	}},
	{"partial but unnamed, while vectors move", 9, "may have moved", func(s *story) {
		s.get(3).Items[0].Partition = 3
		s.Layouts = []Layout{{At: s.now, Reassignments: 1}}
		s.without(oddPartition, func() { s.search(Own, 1, 1, 1).Query.Partial = true })
	}},

	{"a dangling edge", 13, "Dangling:1", func(s *story) { s.end().Audits[0].Dangling = 1 }},
	{"an unreachable vertex", 13, "Unreachable:1", func(s *story) { s.end().Audits[0].Unreachable = 1 }},
	{"a vertex with no id", 13, "were read back", func(s *story) { s.end().Audits[0].Live++ }},

	{"an export that leaves an id out", ExportPromise, "absent: true", func(s *story) {
		delete(s.live, 1)
		s.export()
		s.live[1] = 1
	}},
	{"an export with a deleted id", ExportPromise, "absent: false", func(s *story) {
		s.delete(1, Saved)
		s.as(1, 1, func() { s.export() })
	}},
	{"an export with an id twice", ExportPromise, "rows", func(s *story) { s.export().Count++ }},
	{"an empty collection that cannot be restored", ExportPromise, "could not be restored", func(s *story) {
		s.Restores = []Restore{{Of: "an empty collection", Error: "it has no rows"}}
	}},
	{"a damaged export that restores wrongly", ExportPromise, "silently", func(s *story) {
		s.Restores = []Restore{{Damage: "a flipped bit", Exists: true, Differs: "a vector is wrong"}}
	}},
	{"a refused export that leaves a collection", ExportPromise, "left a collection", func(s *story) {
		s.Restores = []Restore{{Damage: "a flipped bit", Error: "damaged", Exists: true}}
	}},

	{"a 404 after a create", LifeCyclePromise, "404", func(s *story) {
		s.Calls = []*Call{{Kind: Create, Tag: 1, Status: 200}, {Kind: Get, Sent: 1, Done: 2, Status: 404}}
	}},
	{"a cluster that never makes a collection", LifeCyclePromise, "shows nothing", func(s *story) {
		s.Calls = []*Call{{Kind: Create, Tag: 1, Status: 503}}
	}},
	{"writes that stop with the metadata", 9, "a write saved: false", func(s *story) { s.withoutMetadata(Refused, false) }},
	{"searches that stop with the metadata", 9, "a search full: false", func(s *story) { s.withoutMetadata(Saved, true) }},

	{"a listing with a deleted id", ListPromise, "listed id 1,", func(s *story) {
		s.delete(1, Saved)
		s.as(1, 1, func() { s.list() })
	}},
	{"a listing without a live id", ListPromise, "left out id 0,", func(s *story) {
		page := s.list().Page
		page.IDs = page.IDs[1:]
	}},

	{"two replicas in one zone", ZonePromise, "in the zones [a b a]", func(s *story) { s.layout("a1", "b1", "a2") }},
	{"a probe in two zones while all are up", ZonePromise, "in the zones [a b a]", func(s *story) { s.probeInTwoZones() }},
	{"a partition that goes down with a zone", ZonePromise, "[7] down", func(s *story) {
		s.fault(Fault{ZoneLost: true, Down: []int{7}}, func() {})
	}},

	{"a current count that lacks a partition", CountPromise, "called 100 current", func(s *story) { s.count().Count /= 2 }},
	{"a wrong count at rest", CountPromise, "read back", func(s *story) {
		op := s.count()
		op.ReadBack, op.Count = true, op.Count+1
	}},
	{"a current count of a lost partition", CountPromise, "MISSED: called current", func(s *story) {
		s.without(homePartition, func() { s.count() })
	}},

	{"servers that are all unready for long", ReadyPromise, "MISSED: nobody", func(s *story) {
		s.Waits = []Wait{{Span: Span{To: time.Minute}, Promise: ReadyPromise, What: "nobody", Limit: time.Second}}
	}},

	{"a stranger let in", AccessPromise, "not denied", func(s *story) { s.Intrusions = []Intrusion{{What: "get with no key"}} }},

	{"an unclean stop", PlannedPromise, "SIGTERM", func(s *story) { s.Mishaps = []Mishap{{Promise: PlannedPromise, What: "SIGTERM"}} }},
	{"a drain that clients notice", PlannedPromise, "MISSED: drain: searches", func(s *story) {
		s.fault(Fault{Name: "drain", Planned: true}, func() { s.ask(0).Query.Partial = true })
	}},

	{"a collection that is said not to exist", CodePromise, "404", func(s *story) { s.ask(0).Error = "404 not_found" }},
}

func judge(tell func(*story)) Report {
	s := newStory()
	tell(s)
	return Check(s.end(), true)
}

func text(report Report) string {
	var out strings.Builder
	report.Print(&out, 100)
	return out.String()
}

func TestHonestHistoriesPass(t *testing.T) {
	for name, tell := range honest {
		report := judge(tell)
		if breaches, misses := report.Count(); breaches+misses > 0 {
			t.Errorf("%s:\n%s", name, text(report))
		}
	}
}

func TestDoctoredHistoriesAreRejected(t *testing.T) {
	covered := map[int]bool{}
	for _, c := range doctored {
		covered[c.promise] = true
		for _, v := range judge(c.tell) {
			if v.Promise != c.promise {
				continue
			}
			objections := strings.Join(v.Breaches, "\n")
			for _, miss := range v.Misses {
				objections += "\nMISSED: " + miss
			}
			if !strings.Contains(objections, c.words) {
				t.Errorf("%s: no objection says %q:\n%s", c.name, c.words, text(Report{v}))
			}
		}
	}
	for _, promise := range promises {
		if !covered[promise.number] {
			t.Errorf("promise %d has no doctored history", promise.number)
		}
	}
}
