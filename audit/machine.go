package main

// This file has what the audit needs of its own machine: namespaces, and a watch on its resources.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
	"trellis/audit/history"
)

// privateVariable tells the audit that it already has network and mount namespaces of its own.
const privateVariable = "TRELLIS_AUDIT_IS_PRIVATE"

// self prepares another run of this program. As root that has its own ports and mounts.
func self(args ...string) *exec.Cmd {
	command := exec.Command("/proc/self/exe", args...)
	command.Args[0] = os.Args[0]
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if os.Geteuid() == 0 {
		command.SysProcAttr.Unshareflags = syscall.CLONE_NEWNET | syscall.CLONE_NEWNS
		command.Env = append(os.Environ(), privateVariable+"=1")
	}
	return command
}

// enterNamespaces runs the audit again in namespaces of its own, if it needs them, and exits as that does.
func enterNamespaces(s *settings) error {
	switch {
	case os.Getenv(privateVariable) != "":
		if out, err := exec.Command("ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
			return fmt.Errorf("ip: %w: %s", err, out)
		}
		return nil
	case !s.cluster.OwnNetwork:
		return nil
	case os.Geteuid() != 0:
		return errors.New("-own-network needs root")
	}
	signal.Notify(make(chan os.Signal, 1), os.Interrupt) // the terminal sends it to both
	again := self(os.Args[1:]...)
	again.Stdout, again.Stderr = os.Stdout, os.Stderr
	err := again.Run()
	if again.ProcessState != nil {
		os.Exit(again.ProcessState.ExitCode())
	}
	return err
}

// meet waits until the runs beside this one have reached the same stage, so that the work of
// loading or checking one does not make another's replies late.
func (s *settings) meet(stage string) {
	if s.beside == "" || mark(s.dir, stage) != nil {
		return
	}
	for _, dir := range strings.Split(s.beside, ",") {
		_ = api.Await(5*time.Minute, func() error { // one that is stuck is left behind
			_, err := os.Stat(filepath.Join(dir, stage))
			return err
		})
	}
}

func mark(dir, stage string) error { return os.WriteFile(filepath.Join(dir, stage), nil, 0o644) }

// watchServers measures each server five times a second, and returns what ends that.
func watchServers(c *cluster.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			for _, node := range c.Nodes {
				node.Measure()
			}
		}
	}()
	return cancel
}

// noteUsage records what each server has taken, with a bound on how much data there was.
func (r *recording) noteUsage() {
	const perVector = 512 // bytes, beside its coordinates: its edges, its code and its id
	data := 0
	for _, l := range r.loads {
		data += l.IDs() * (4*history.Dim + perVector) * (1 + len(r.exports))
	}
	for _, set := range r.sets {
		data += set.Rows * (4*set.Dim + perVector)
	}
	for _, node := range r.nodes {
		usage := node.Usage()
		if usage.Data = int64(data); r.benchRows != "" {
			usage.Data = 1 << 40 // only the main job knows
		}
		r.log.Add(history.Entry{Usage: &usage})
	}
}

// watchHost returns what ends the watch. It must outlast every recorded call, or those would seem to have had a quiet host.
func (r *recording) watchHost() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		together(func() { r.watchCPU(ctx) }, func() { r.watchDisk(ctx) })
		close(ended)
	}()
	return func() {
		cancel()
		<-ended
	}
}

// watchCPU records each time that the recorder wakes much later than it asked to, until ctx is done.
func (r *recording) watchCPU(ctx context.Context) {
	const nap, notable = 2 * time.Millisecond, 7 * time.Millisecond
	for ctx.Err() == nil {
		r.notePause(notable, func() { time.Sleep(nap) })
	}
}

// watchDisk records each time that the servers' disk is slow to sync, until ctx is done.
func (r *recording) watchDisk(ctx context.Context) {
	const notable = 30 * time.Millisecond
	file, err := os.OpenFile(filepath.Join(r.dir, "disk-probe"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o644)
	defer file.Close()
	for ; err == nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		r.notePause(notable, func() { _, err = file.Write([]byte{0}) })
	}
	if err != nil {
		r.log.Unstaged(4, "the disk could not be watched: "+err.Error())
	}
}

func (r *recording) notePause(notable time.Duration, step func()) {
	began := r.log.Now()
	step()
	if took := r.log.Now() - began; took > notable {
		r.log.Add(history.Entry{Pause: &history.Pause{At: began, For: took}})
	}
}
