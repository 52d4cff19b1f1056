package check

// This file decides whether a figure that falls short of its target shows a fault of the product. It may
// also show a busy host, or bad luck in a small sample.

import (
	"fmt"
	"math"
	"time"

	"trellis/audit/history"
)

const (
	// failureShare is the share of calls that may fail. Where none may, it is what a host is allowed to spoil unseen.
	failureShare = 0.001

	// beyondChance is how seldom a product that just meets a target may be taken to miss it.
	beyondChance = 1e-9

	// aftermath is for how long around a pause of the recorder the servers may have been held up too.
	aftermath = time.Second
)

// target records a figure. One that falls short is a miss if that is proven, or if the host is vouched to be idle.
func (r *run) target(v *Verdict, isMet, isProven bool, format string, args ...any) {
	switch text := fmt.Sprintf(format, args...); {
	case isMet:
		v.Figures = append(v.Figures, text)
	case isProven || r.isHostIdle:
		v.Misses = append(v.Misses, text)
	default:
		v.Inconclusive = append(v.Inconclusive, text)
	}
}

// atMost is the target that no more than a share of some calls fail.
func (r *run) atMost(v *Verdict, limit float64, t trials, what string) {
	text := fmt.Sprintf("%s: %s", what, t.share)
	quiet, chance := r.weigh(t)
	if t.some > 0 && quiet != t.share {
		text += fmt.Sprint("; while the host was quiet, ", quiet)
	}
	r.target(v, t.atMost(limit), chance < beyondChance, "%s", text)
}

// trials are calls that each failed or did not.
type trials struct {
	share
	calls []trial
}

type trial struct {
	op     *history.Op
	failed bool
}

func (t *trials) add(op *history.Op, failed bool) {
	t.share.add(failed)
	t.calls = append(t.calls, trial{op, failed})
}

// weigh counts the trials that were made while the host was quiet, and gives the chance that so many seconds would have
// a failure if just failureShare of the calls failed. It counts seconds, because one stall fails many calls at once.
func (r *run) weigh(t trials) (quiet share, chance float64) {
	bySecond := map[int]share{}
	for _, call := range t.calls {
		if r.busyFor(call.op.Sent, call.op.Done) == 0 {
			in := bySecond[second(call.op.Sent)]
			in.add(call.failed)
			bySecond[second(call.op.Sent)] = in
			quiet.add(call.failed)
		}
	}
	spoiled := 0
	for _, in := range bySecond {
		if in.some > 0 {
			spoiled++
		}
	}
	atLeast := make([]float64, spoiled+1) // the chance of so many spoiled seconds, among those seen so far
	atLeast[0] = 1
	for _, in := range bySecond {
		clean := math.Pow(1-failureShare, float64(in.all))
		for n := spoiled; n > 0; n-- {
			atLeast[n] = clean*atLeast[n] + (1-clean)*atLeast[n-1]
		}
	}
	return quiet, atLeast[spoiled]
}

func (r *run) proves(t trials) bool {
	_, chance := r.weigh(t)
	return chance < beyondChance
}

// surelyBelow reports whether chance cannot explain how far independent values from 0 to 1 fall short, by Hoeffding's bound.
func (m mean) surelyBelow(target float64) bool {
	gap := target - m.value()
	return gap > 0 && math.Exp(-2*m.n*gap*gap) < beyondChance
}

func second(at history.Time) int { return int(at / time.Second) }

func busySeconds(pauses []history.Pause) map[int]bool {
	busy := map[int]bool{}
	for _, pause := range pauses {
		for s := second(pause.At - aftermath); s <= second(pause.At+pause.For+aftermath); s++ {
			busy[s] = true
		}
	}
	return busy
}

// busyFor returns how much of a span the host was busy, in whole seconds.
func (r *run) busyFor(from, to history.Time) (total time.Duration) {
	for s := second(from); s <= second(to); s++ {
		if r.busy[s] {
			total += time.Second
		}
	}
	return total
}

// checkWaits holds each wait to its limit. Only the time for which the host was quiet proves a miss.
func (r *run) checkWaits(report Report) {
	for _, w := range r.Waits {
		took, busy := w.To-w.From, r.busyFor(w.From, w.To)
		r.target(report.Of(w.Promise), took <= w.Limit, took-busy > w.Limit,
			"%s: %.1f s from %.3f, of %v allowed; the host was busy for %v", w.What, took.Seconds(), w.From.Seconds(), w.Limit, busy)
	}
}

// describePauses says how busy the host was.
func (r *run) describePauses(v *Verdict) {
	if len(r.Pauses) > 0 && len(r.Ops) > 0 {
		end := r.Ops[len(r.Ops)-1].Sent
		v.figure("the host was busy in %.0f of %d seconds", r.busyFor(0, end).Seconds(), second(end)+1)
	}
}
