package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"trellis/audit/check"
	"trellis/audit/datasets"
	"trellis/audit/faults"
)

func TestEveryPromiseOfTheListGetsAVerdict(t *testing.T) {
	list, err := os.ReadFile("PROMISE-LIST.md")
	if err != nil {
		t.Fatal(err)
	}
	var listed, judged []string
	for _, row := range regexp.MustCompile(`(?m)^\| (\d+) \|`).FindAllSubmatch(list, -1) {
		listed = append(listed, string(row[1]))
	}
	for _, p := range promiseList {
		judged = append(judged, fmt.Sprint(p.number))
		for _, name := range strings.Fields(strings.TrimPrefix(p.needs, notChecked)) {
			if _, _, err := chooseParts(name); err != nil {
				t.Errorf("promise %d: %v", p.number, err)
			}
		}
	}
	if fmt.Sprint(listed) != fmt.Sprint(judged) {
		t.Errorf("the list has %v, and the verdicts are on %v", listed, judged)
	}
}

func TestEveryPartCanBeMade(t *testing.T) {
	for _, p := range parts {
		s := &settings{}
		err := s.flags().Parse(append(strings.Fields(p.args)[1:], "a value, if the last flag needs one"))
		if err == nil {
			_, err = faults.Select(s.faults, s.cluster)
		}
		if err == nil {
			_, err = datasets.Select(s.data)
		}
		if err != nil {
			t.Errorf("%s: %v", p.name, err)
		}
	}
}

func TestOnlyWholeAndCleanRunsPass(t *testing.T) {
	sum := func(timed bool, v check.Verdict) error {
		return summarize(io.Discard, []outcome{{part: part{name: "any", timed: timed}, Report: check.Report{v}}})
	}
	late := check.Verdict{Promise: 4, Misses: []string{"late"}}
	if !errors.Is(sum(false, late), errFailed) {
		t.Error("a part that judges safety passed with a miss")
	}
	if !errors.Is(sum(true, late), errFailed) {
		t.Error("a part that judges time passed with a miss")
	}
	if !errors.Is(sum(false, check.Verdict{Promise: 1, Breaches: []string{"lost"}}), errFailed) {
		t.Error("a breach passed")
	}
	if sum(false, check.Verdict{Promise: 13, Unstaged: []string{"too few"}}) == nil {
		t.Error("a part passed that did not reach its load")
	}
	if summarize(io.Discard, []outcome{{failure: "no cluster"}}) == nil {
		t.Error("a part passed that was not made")
	}
}
