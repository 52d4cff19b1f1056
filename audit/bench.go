package main

import (
	"context"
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
	deadline := "1000" // so that a busy host still gives replies to check
	if r.timely {
		deadline = "50"
	}
	for turn := 0; r.benchRows != "" && r.benchRate > 0 && ctx.Err() == nil; turn++ {
		out, err := r.bench(r.urls[turn%len(r.urls)], "run", "--rate", fmt.Sprint(r.benchRate), "--seconds", "60", "--deadline-ms", deadline, "--json")
		if err != nil && len(out) > 0 { // it made its report, and saw a wrong answer
			r.log.Mishap(3, fmt.Sprintf("the main job saw a wrong answer; see bench.log: %v", err))
		} else if err != nil {
			log.Print(err)
			time.Sleep(time.Second)
		}
	}
}
