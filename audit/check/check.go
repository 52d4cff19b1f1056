// Package check holds a recorded history against each promise.
//
// A breach is a wrong answer, which no load on the host can excuse. A miss is a target for time, or for a
// share of calls, that was not met: evidence.go says when a run shows that.
package check

import (
	"fmt"
	"io"
	"sort"
	"time"

	"trellis/audit/history"
)

// grace is how long after a fault, or its repair, slowness and partial replies are excused.
const grace = 2 * time.Second

// Verdict is what a history shows about one promise.
type Verdict struct {
	Promise      int
	Title        string
	Breaches     []string
	Misses       []string
	Known        []string // the findings that known.go expects
	Inconclusive []string // figures that fall short, as chance or a busy host may have made them
	Unstaged     []string // what the run was meant to bring about, and did not
	Figures      []string
}

func (v *Verdict) breach(format string, args ...any) {
	v.Breaches = append(v.Breaches, fmt.Sprintf(format, args...))
}

func (v *Verdict) figure(format string, args ...any) {
	v.Figures = append(v.Figures, fmt.Sprintf(format, args...))
}

// run is a history, indexed for the checkers.
type run struct {
	*history.History
	collections   []*collection
	searches      []*search
	registers     []*register
	reassignments []history.Time
	reshaped      map[string]bool // by collection
	busy          map[int]bool    // the seconds in which the host may have held the servers up
	isHostIdle    bool
}

var promises = []struct {
	number int
	title  string
	check  func(*run, *Verdict)
}{
	{1, "Saved means saved", checkSaved},
	{2, "A saved insert can be found", checkFound},
	{3, "A saved delete is never returned, and each id is linearizable", checkFresh},
	{4, "Exactly one reply, within the deadline", checkReplies},
	{5, "No duplicates, and true distances in order", checkHits},
	{6, "Incomplete is marked partial", checkComplete},
	{7, "Recall holds while every partition has a majority", checkRecall},
	{8, "A partition without a majority refuses writes, and service resumes", checkRefusals},
	{9, "Searches that need such a partition are marked partial", checkMarking},
	{13, "No dangling link", checkGraph},
	{history.LifeCyclePromise, "Collections are linearizable too", checkLifeCycles},
	{history.ExportPromise, "A backup is whole, or is refused", checkExports},
	{history.PayloadPromise, "A payload is part of its point", recordedOnly},
	{history.ErasurePromise, "A deleted point is erased", recordedOnly},
	{history.CountPromise, "A count that is called current is so", checkCounts},
	{history.AccessPromise, "A secured cluster denies what lacks the right", checkAccess},
	{history.PlannedPromise, "Servers stop cleanly, and planned changes go unnoticed", checkPlanned},
	{history.CodePromise, "An error has the right code", checkCodes},
	{history.ListPromise, "A listing has the ids that live, and none that is deleted", checkListings},
	{history.ZonePromise, "No move weakens the spread over zones", checkZones},
	{history.NothingWrittenPromise, "A batch with an invalid item writes nothing", recordedOnly},
	{history.OutcomesPromise, "Each item has its own outcome, in time", checkWriteTimes},
	{history.LimitsPromise, "Everything within the limits works", recordedOnly},
	{history.ReadyPromise, "/readyz tells the truth", recordedOnly},
	{history.RevivalPromise, "A revival brings partitions back, and loses only what their last replica lacked", describeForfeits},
	{history.BudgetPromise, "A server stays up, and within its memory and a bounded disk", checkUsage},
	{history.SignalPromise, "Only the listed signals stop a server", recordedOnly},
	{history.TruthPromise, "The measured recall is true", recordedOnly},
}

// Report is a verdict for each promise.
type Report []Verdict

// Check judges a history. If the host was idle, every figure that falls short is a miss.
func Check(h *history.History, isHostIdle bool) (report Report) {
	sort.SliceStable(h.Ops, func(i, j int) bool { return h.Ops[i].Sent < h.Ops[j].Sent })
	r := &run{History: h, reassignments: reassignmentTimes(h.Layouts), reshaped: map[string]bool{}, busy: busySeconds(h.Pauses), isHostIdle: isHostIdle}
	for _, setup := range h.Setup.Collections {
		c := index(h, setup)
		r.collections = append(r.collections, c)
		r.reshaped[c.name] = c.reshaped()
		r.searches = append(r.searches, c.searches...)
		for _, register := range c.registers {
			r.registers = append(r.registers, register)
		}
	}
	sort.SliceStable(r.registers, func(i, j int) bool { return r.registers[i].id < r.registers[j].id })
	for _, promise := range promises {
		verdict := Verdict{Promise: promise.number, Title: promise.title}
		for _, mishap := range h.Mishaps {
			switch {
			case mishap.Promise != promise.number:
			case mishap.Gravity == history.Miss:
				verdict.Misses = append(verdict.Misses, mishap.What)
			case mishap.Gravity == history.Unstaged:
				verdict.Unstaged = append(verdict.Unstaged, mishap.What)
			default:
				verdict.breach("at %.3f: %s", mishap.At.Seconds(), mishap.What)
			}
		}
		promise.check(r, &verdict)
		report = append(report, verdict)
	}
	for _, mishap := range h.Mishaps {
		if report.Of(mishap.Promise) == nil {
			panic(fmt.Sprint("a finding would be dropped, since there is no verdict on promise ", mishap.Promise))
		}
	}
	r.checkProbes(report)
	r.checkWaits(report)
	for i := range report {
		report[i].setKnownApart()
	}
	return report
}

// recordedOnly is for a promise whose every finding is a mishap or a wait.
func recordedOnly(*run, *Verdict) {}

// Of returns the verdict on a promise, or nil if the audit has none.
func (r Report) Of(promise int) *Verdict {
	for i := range r {
		if r[i].Promise == promise {
			return &r[i]
		}
	}
	return nil
}

// Unstaged returns all that the run was meant to bring about, and did not.
func (r Report) Unstaged() (all []string) {
	for _, v := range r {
		all = append(all, v.Unstaged...)
	}
	return all
}

// Count returns the numbers of breaches and of misses.
func (r Report) Count() (breaches, misses int) {
	for _, v := range r {
		breaches, misses = breaches+len(v.Breaches), misses+len(v.Misses)
	}
	return breaches, misses
}

// Print writes the report, with at most the given number of breaches for each promise.
func (r Report) Print(out io.Writer, examples int) {
	known, inconclusive := 0, 0
	for _, v := range r {
		known, inconclusive = known+len(v.Known), inconclusive+len(v.Inconclusive)
		state := "no breach"
		if len(v.Breaches) > 0 {
			state = fmt.Sprintf("BREACHED %d times", len(v.Breaches))
		}
		fmt.Fprintf(out, "%2d. %s: %s\n", v.Promise, v.Title, state)
		for _, figure := range v.Figures {
			fmt.Fprintln(out, "      "+figure)
		}
		for _, figure := range v.Inconclusive {
			fmt.Fprintln(out, "      INCONCLUSIVE: "+figure)
		}
		for _, finding := range v.Known {
			fmt.Fprintln(out, "      KNOWN ISSUE "+finding)
		}
		for _, miss := range v.Misses {
			fmt.Fprintln(out, "      MISSED: "+miss)
		}
		for _, what := range v.Unstaged {
			fmt.Fprintln(out, "      NOT STAGED: "+what)
		}
		for i := 0; i < len(v.Breaches) && i < examples; i++ {
			fmt.Fprintln(out, "      BREACH: "+v.Breaches[i])
		}
	}
	breaches, misses := r.Count()
	fmt.Fprintf(out, "Breaches: %d. Targets missed: %d. Expected failures: %d. Inconclusive: %d.\n", breaches, misses, known, inconclusive)
}

func overlaps(op *history.Op, from, to history.Time) bool { return op.Done >= from && op.Sent <= to }

// inGrace reports whether op overlaps the grace period of a fault or of its repair.
func (r *run) inGrace(op *history.Op) bool {
	for _, f := range r.Faults {
		if !f.Planned && (overlaps(op, f.Began, f.Struck+grace) || overlaps(op, f.Lifted, f.Ended+grace)) {
			return true
		}
	}
	return false
}

// inFault reports whether op overlaps a fault or the recovery from it.
func (r *run) inFault(op *history.Op) bool {
	for _, f := range r.Faults {
		if overlaps(op, f.Began, f.Settled) {
			return true
		}
	}
	return false
}

// majoritiesLive reports whether at most one server was harmed during op.
func (r *run) majoritiesLive(op *history.Op) bool {
	for _, f := range r.Faults {
		if f.Severe && overlaps(op, f.Began, f.Settled+grace) {
			return false
		}
	}
	return true
}

// viaVictim reports whether op went to a server that was being harmed. The client library would
// have turned to another; the recorder stays, to hear what that server says.
func (r *run) viaVictim(op *history.Op) bool {
	for _, f := range r.Faults {
		if overlaps(op, f.Began, f.Settled) && contains(f.Servers, op.Server) {
			return true
		}
	}
	return false
}

// lostDuring returns the partitions that had no majority all through op, and for the given time
// before it.
func (r *run) lostDuring(op *history.Op, since time.Duration) []int {
	for _, f := range r.Faults {
		if f.Struck+since < op.Sent && op.Done < f.Lifted {
			return f.Lost
		}
	}
	return nil
}

func contains(list []int, x int) bool {
	for _, y := range list {
		if x == y {
			return true
		}
	}
	return false
}

// share is a count of cases, and of those among them that have some property.
type share struct{ some, all int }

func (s *share) add(has bool) {
	s.all++
	if has {
		s.some++
	}
}

func (s share) atMost(limit float64) bool { return float64(s.some) <= limit*float64(s.all) }

func (s share) String() string {
	if s.all == 0 {
		return "0 of 0"
	}
	return fmt.Sprintf("%d of %d (%.2f%%)", s.some, s.all, 100*float64(s.some)/float64(s.all))
}
