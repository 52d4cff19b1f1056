package check

import (
	"strings"
	"testing"
	"time"

	. "trellis/audit/history"
)

// searchFor has twenty searches a second, of which some are partial.
func (s *story) searchFor(seconds int, isPartial func(second, i int) bool) {
	times(seconds, func(second int) {
		s.now = s.now.Truncate(time.Second) + time.Second
		times(20, func(i int) { s.ask(0).Query.Partial = isPartial(second, i) })
	})
}

func (s *story) waitFor(what string, long time.Duration) {
	s.Waits = []Wait{{Span: Span{To: long}, Promise: 8, What: what, Limit: 10 * time.Second}}
}

func (s *story) refuseElsewhere(servers int) {
	s.Setup.Servers = make([]string, servers)
	s.without(oddPartition, func() {
		times(5, func(int) { s.upsert(2, Refused); s.now += time.Second })
	})
}

func TestOnAnyHostAMissNeedsEvidenceAndOnlyListedOnesAreExpected(t *testing.T) {
	oneInTwenty := func(_, i int) bool { return i == 0 }
	wedge := func(what string) func(*story) {
		return func(s *story) { s.Mishaps = []Mishap{{Promise: 8, What: what}} }
	}
	farArePartial := func(metric string) func(*story) {
		return func(s *story) {
			s.Setup.Form.Metric = metric
			for partition := 3; partition < 8; partition++ {
				s.upsert(1, Saved)
				s.get(1).Items[0].Partition = partition
			}
			s.without(3, func() { times(50, func(int) { s.ask(0).Query.Partial = true }) })
		}
	}
	for _, c := range []struct {
		name, words string
		tell        func(*story)
	}{
		{"steady failures", "MISSED: c: partial", func(s *story) { s.searchFor(8, oneInTwenty) }},
		{"steady failures on a busy host", "INCONCLUSIVE: c: partial", func(s *story) {
			s.searchFor(8, oneInTwenty)
			s.Pauses = []Pause{{For: s.now}}
		}},
		{"steady failures that outlast a pause", "MISSED: c: partial", func(s *story) {
			s.searchFor(12, oneInTwenty)
			s.Pauses = []Pause{{For: time.Second}}
		}},
		{"one stall", "INCONCLUSIVE: c: partial", func(s *story) { s.searchFor(8, func(second, _ int) bool { return second == 3 }) }},
		{"writes that stay refused", "MISSED: writes resumed", func(s *story) {
			s.fault(Fault{Name: "kill", Servers: []int{1}}, func() { times(5, func(int) { s.upsert(1, Refused); s.now += time.Second }) })
		}},
		{"a slow recovery", "MISSED: service", func(s *story) { s.waitFor("service", 11*time.Second) }},
		{"a slow recovery on a busy host", "INCONCLUSIVE: service", func(s *story) {
			s.waitFor("service", 11*time.Second)
			s.Pauses = []Pause{{For: time.Second}}
		}},
		{"far searches that are all partial", "MISSED: far", farArePartial("")},
		{"the same under dot", "KNOWN ISSUE 218", farArePartial("dot")},
		{"refusals by a majority among five", "MISSED: with 2 of 5", func(s *story) { s.refuseElsewhere(5) }},
		{"the same among four", "KNOWN ISSUE 606", func(s *story) { s.refuseElsewhere(4) }},
		{"three that wait for a witness", "KNOWN ISSUE 606", wedge("not-all-return: no service among 3 servers for long; a server waits for a witness")},
		{"three that do after another fault", "BREACH: ", wedge("stale-names: no service among 3 servers for long; a server waits for a witness")},
		{"four that do", "BREACH: ", wedge("not-all-return: no service among 4 servers for long; a server waits for a witness")},
		{"three that give no reason", "BREACH: ", wedge("not-all-return: no service among 3 servers for long; the status names no wait")},
	} {
		s := newStory()
		c.tell(s)
		if report := text(Check(s.end(), false)); !strings.Contains(report, c.words) {
			t.Errorf("%s: no finding says %q:\n%s", c.name, c.words, report)
		}
	}
}
