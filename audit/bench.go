package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"
)

// bench runs a `trellis bench` command on the main job's collection, and keeps its output.
func (r *recording) bench(url, command string, args ...string) ([]byte, error) {
	out, err := r.binary.Run(r.duration+time.Hour, append([]string{"bench", command, "--url", url,
		"--collection", r.name("bench"), "--state", filepath.Join(r.dir, "bench.json")}, args...)...)
	if file, err := os.OpenFile(filepath.Join(r.dir, "bench.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644); err == nil {
		defer file.Close()
		fmt.Fprintf(file, "--- %s %v\n%s\n", command, args, out)
	}
	return out, err
}

func (r *recording) loadBench() error {
	if r.benchRows == "" {
		return nil
	}
	log.Printf("importing %s vectors for the main job", r.benchRows)
	_, err := r.bench(r.urls[0], "load", "--rows", r.benchRows, "--seed", fmt.Sprint(r.seed))
	return err
}

// runBench holds the main job, a minute at a time, until ctx is done. A run that cannot start,
// because of some fault, is tried again through the next server.
func (r *recording) runBench(ctx context.Context) {
	if r.benchRows == "" || r.benchRate == 0 {
		return
	}
	judged := 0
	for turn := 0; ctx.Err() == nil; turn++ {
		deadline := "50"
		if !r.timely && turn%2 == 0 { // so that a busy host also gives replies to check
			deadline = "1000"
		}
		out, err := r.bench(r.urls[turn%len(r.urls)], "run", "--rate", fmt.Sprint(r.benchRate), "--seconds", "60", "--deadline-ms", deadline, "--json")
		if err != nil && len(out) > 0 { // it made its report, and saw a wrong answer
			r.log.Mishap(3, fmt.Sprintf("the main job saw a wrong answer; see bench.log: %v", err))
		} else if err != nil {
			log.Print(err)
			time.Sleep(time.Second)
		} else {
			judged += r.judgeRecall(out)
		}
	}
	if judged == 0 {
		r.log.Unstaged(6, "the main job had no window whose recall could be judged")
	}
}

// window is 10 s of the main job. Its recall counts failed searches too.
type window struct {
	From                  float64 `json:"from_second"`
	P99                   float64 `json:"p99_ms"`
	Sent, Partial, Errors float64
	Recall                struct {
		Mean, Samples float64
		StandardError float64 `json:"standard_error"`
	}
}

// recallOfFull returns the most that the recall of full replies can have been, if few others blur it.
func (w window) recallOfFull() (most float64, isKnown bool) {
	full := 1 - (w.Partial+w.Errors)/w.Sent
	return (w.Recall.Mean + 3*w.Recall.StandardError) / full, full >= 0.9 && w.Recall.Samples > 1
}

// judgeRecall holds a report to promise 6, and returns how many windows it has judged. No other
// collection of the audit is large enough to need good edges.
func (r *recording) judgeRecall(report []byte) (judged int) {
	var job mainJob
	if err := json.Unmarshal(report, &job); err != nil {
		r.log.Unstaged(6, fmt.Sprint("the main job's report: ", err))
	}
	for _, w := range job.Windows {
		if most, isKnown := w.recallOfFull(); isKnown {
			if judged++; most < 0.95 {
				r.log.Mishap(6, fmt.Sprintf("the main job's full replies had a recall of at most %.4f; see bench.log", most))
			}
		}
	}
	log.Printf("the main job: %+v, and %d windows judged", job.Searches, judged)
	return judged
}
