package main

import "testing"

func TestFailedSearchesAreNotHeldAgainstTheRecallOfFullReplies(t *testing.T) {
	isLow := func(mean, errors float64) bool {
		w := window{Sent: 1000, Errors: errors}
		w.Recall.Mean, w.Recall.StandardError, w.Recall.Samples = mean, 0.005, 100
		most, isKnown := w.recallOfFull()
		return isKnown && most < 0.95
	}
	if !isLow(0.92, 0) || !isLow(0.72, 50) {
		t.Error("a low recall passed")
	}
	if isLow(0.94, 0) || isLow(0.92, 50) || isLow(0, 990) {
		t.Error("sampling or failures passed for a low recall")
	}
}
