package main

// The command `promises` makes many runs, each as a process of its own, and sums up their verdicts.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"trellis/audit/check"
	"trellis/audit/faults"
	"trellis/audit/history"
)

// partLimit is more than any part needs, even if its cluster is stuck.
const partLimit = 45 * time.Minute

// outcome is what one run leaves for the summary.
type outcome struct {
	Requests, Faults int
	Stuck            bool // the cluster did not recover from some fault, and so met no more
	Report           check.Report

	part    part
	dir     string
	failure string // why there is no report
}

func writeOutcome(dir string, h *history.History, report check.Report) error {
	stuck := false
	for _, mishap := range h.Mishaps {
		stuck = stuck || strings.HasPrefix(mishap.What, faults.NoRecovery)
	}
	text, err := json.Marshal(outcome{Stuck: stuck, Requests: len(h.Ops) + len(h.Calls) + len(h.Probes), Faults: len(h.Faults), Report: report})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "outcome.json"), text, 0o644)
}

func promises(ctx context.Context, s *settings) error {
	safe, timed, err := chooseParts(s.parts)
	if err != nil {
		return err
	}
	if s.cluster.Faketime == "" {
		if found, _ := filepath.Glob("/usr/lib/*/faketime/libfaketimeMT.so.1"); len(found) > 0 {
			s.cluster.Faketime = found[0]
		}
	}
	if err := s.makeParts(ctx, safe, s.repeatFor, s.jobs); err != nil {
		return err
	}
	var light, heavy []part // the main job takes so many cores that it would make other parts late
	for _, p := range timed {
		if strings.Contains(p.args, "-bench-rows") {
			heavy = append(heavy, p)
		} else {
			light = append(light, p)
		}
	}
	for _, together := range [][]part{heavy, light} {
		if err := s.makeParts(ctx, together, 0, len(together)); err != nil {
			return err
		}
	}

	file, err := os.Create(filepath.Join(s.dir, "promises.txt"))
	if err != nil {
		return err
	}
	defer file.Close()
	return summarize(io.MultiWriter(os.Stdout, file), readOutcomes(s.dir))
}

func chooseParts(names string) (safe, timed []part, err error) {
	for _, name := range strings.Split(names, ",") {
		before := len(safe) + len(timed)
		for _, p := range parts {
			if p.timed && (name == "time" || name == p.name) {
				timed = append(timed, p)
			} else if !p.timed && (name == "safety" || name == p.name) {
				safe = append(safe, p)
			}
		}
		if len(safe)+len(timed) == before && name != "none" {
			return nil, nil, fmt.Errorf("there is no part named %q", name)
		}
	}
	return safe, timed, nil
}

// makeParts makes each part once, so many at a time, and then again with the next seed until repeatFor
// has passed. It never replaces an earlier run.
func (s *settings) makeParts(ctx context.Context, chosen []part, repeatFor time.Duration, width int) error {
	var making sync.WaitGroup
	defer making.Wait()
	slots := make(chan struct{}, width)
	for seed, end := s.seed, time.Now().Add(repeatFor); len(chosen) > 0; seed++ {
		dirOf := func(p part, seed int64) string { return filepath.Join(s.dir, fmt.Sprint(p.name, ".", seed)) }
		var timed []string
		for _, p := range chosen {
			if p.timed {
				timed = append(timed, dirOf(p, seed))
			}
		}
		for _, p := range chosen {
			if slots <- struct{}{}; ctx.Err() != nil {
				return ctx.Err()
			} else if seed > s.seed && time.Now().After(end) {
				return nil
			}
			dir := dirOf(p, seed)
			if err := os.Mkdir(dir, 0o755); err != nil {
				return err
			}
			making.Add(1)
			go func(p part, seed int64) {
				defer making.Done()
				began := time.Now()
				end := s.makePart(ctx, p, dir, seed, timed)
				if p.timed { // it may have failed early, and the others must not wait for it
					_, _ = mark(dir, "loaded"), mark(dir, "recorded")
				}
				log.Printf("%s ended after %v: %v", filepath.Base(dir), time.Since(began).Round(time.Second), end)
				<-slots
			}(p, seed)
			time.Sleep(time.Second) // so that not all import at once
		}
	}
	return nil
}

// makePart returns how the run ended.
func (s *settings) makePart(ctx context.Context, p part, dir string, seed int64, beside []string) any {
	out, err := os.Create(filepath.Join(dir, "output.txt"))
	if err != nil {
		return err
	}
	defer out.Close()
	args := strings.Fields(p.args)
	last := args[len(args)-1]
	if value, isNeeded := map[string]string{"-from": string(s.cluster.OldBinary), "-faketime": s.cluster.Faketime}[last]; isNeeded {
		if args = append(args, value); value == "" {
			fmt.Fprintln(out, "it needs", last)
			return "it needs " + last
		}
	}
	run := self(append(args, "-trellis", string(s.binary), "-dir", dir, "-seed", fmt.Sprint(seed), "-beside="+strings.Join(beside, ","))...)
	run.Stdout, run.Stderr = out, out
	fmt.Fprintln(out, strings.Join(run.Args, " "))
	if err := run.Start(); err != nil {
		fmt.Fprintln(out, err)
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- run.Wait() }()
	select {
	case <-ended:
		return run.ProcessState
	case <-ctx.Done():
	case <-time.After(partLimit):
	}
	_ = run.Process.Signal(syscall.SIGTERM) // fails only if it has exited
	select {
	case <-ended:
	case <-time.After(2 * time.Minute):
		_ = run.Process.Kill()
		<-ended
		fmt.Fprintln(out, "it did not end, and was killed")
	}
	return run.ProcessState
}

// readOutcomes finds every run in a directory, so that the parts can be made by several commands.
func readOutcomes(root string) (all []outcome) {
	for _, p := range parts {
		dirs, _ := filepath.Glob(filepath.Join(root, p.name+".*")) // only a bad pattern is an error
		for _, dir := range dirs {
			o := outcome{part: p, dir: filepath.Base(dir)}
			if text, err := os.ReadFile(filepath.Join(dir, "outcome.json")); err != nil || json.Unmarshal(text, &o) != nil {
				output, _ := os.ReadFile(filepath.Join(dir, "output.txt"))
				lines := strings.Split(strings.TrimSpace(string(output)), "\n")
				o.failure = "not made: " + lines[len(lines)-1]
			}
			all = append(all, o)
		}
	}
	return all
}

// findings are those that count against one promise. Each list has the first of each run.
type findings struct{ breaches, misses, known, lacking []string }

func (p promise) findings(outcomes []outcome) (f findings) {
	whole := map[string]bool{}
	for _, o := range outcomes {
		checks := []int{p.number}
		if p.isNeeded(o.part) {
			checks = append(checks, p.like...)
		}
		var breaches, misses, known []string
		for _, number := range checks {
			if v := o.Report.Of(number); v != nil {
				breaches, misses, known = append(breaches, v.Breaches...), append(misses, v.Misses...), append(known, v.Known...)
			}
		}
		f.breaches, f.misses = addFirst(f.breaches, o.dir, breaches), addFirst(f.misses, o.dir, misses)
		f.known = addFirst(f.known, o.dir, known)
		whole[o.part.name] = whole[o.part.name] || o.failure == "" && !o.Stuck && len(o.Report.Unstaged()) == 0
	}
	for _, name := range strings.Fields(p.needs) {
		if !whole[name] {
			f.lacking = append(f.lacking, name)
		}
	}
	return f
}

func (p promise) isNeeded(by part) bool { return strings.Contains(" "+p.needs+" ", " "+by.name+" ") }

func addFirst(list []string, run string, found []string) []string {
	if len(found) == 0 {
		return list
	}
	first, _, _ := strings.Cut(found[0], "\n")
	return append(list, fmt.Sprintf("%s, %d: %.200s", run, len(found), first))
}

func (p promise) verdict(f findings) string {
	switch {
	case len(f.breaches) > 0:
		return "BROKEN"
	case len(f.misses) > 0:
		return "MISSED"
	case len(f.known) > 0:
		return "KNOWN ISSUE"
	case len(f.lacking) == len(strings.Fields(p.needs)):
		return "NOT CHECKED"
	case len(f.lacking) > 0:
		return "INCOMPLETE"
	}
	return "held"
}

// summarize prints each run, and the verdict on each promise. It returns nil only if all is well.
func summarize(out io.Writer, outcomes []outcome) error {
	requests, dealt, flawed := 0, 0, 0
	for _, o := range outcomes {
		breaches, misses := o.Report.Count()
		text := fmt.Sprintf("%7d requests, %3d faults, %d breaches, %d misses", o.Requests, o.Faults, breaches, misses)
		if o.Stuck {
			text += ", no recovery"
		}
		if unstaged := o.Report.Unstaged(); len(unstaged) > 0 {
			text, flawed = text+"; NOT STAGED: "+unstaged[0], flawed+1
		} else if o.failure != "" {
			text, flawed = o.failure, flawed+1
		}
		requests, dealt = requests+o.Requests, dealt+o.Faults
		fmt.Fprintf(out, "%-22s %s\n", o.dir, text)
	}
	fmt.Fprintln(out)

	byVerdict := map[string][]int{}
	for _, p := range promiseList {
		f := p.findings(outcomes)
		verdict := p.verdict(f)
		byVerdict[verdict] = append(byVerdict[verdict], p.number)
		fmt.Fprintf(out, "%2d %-11s %s\n", p.number, verdict, p.title)
		for _, line := range f.breaches {
			fmt.Fprintln(out, "      breach in", line)
		}
		for _, line := range f.misses {
			fmt.Fprintln(out, "      miss in", line)
		}
		for _, line := range f.known {
			fmt.Fprintln(out, "      known issue in", line)
		}
		if len(f.lacking) > 0 && p.needs != notChecked {
			fmt.Fprintln(out, "      parts not made in full:", strings.Join(f.lacking, ", "))
		}
		if p.gap != "" {
			fmt.Fprintln(out, "      not checked:", p.gap)
		}
	}
	fmt.Fprintf(out, "\n%d runs, %d requests, %d faults.\n", len(outcomes), requests, dealt)
	for _, verdict := range []string{"BROKEN", "MISSED", "KNOWN ISSUE", "INCOMPLETE", "NOT CHECKED", "held"} {
		fmt.Fprintf(out, "%s: %v\n", verdict, byVerdict[verdict])
	}
	switch {
	case len(byVerdict["BROKEN"])+len(byVerdict["MISSED"]) > 0:
		return errFailed
	case flawed > 0 || len(outcomes) == 0:
		return errors.New("not every part was made in full")
	}
	return nil
}
