package cluster

// This file measures what each server takes of its machine, from outside the process.

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"trellis/audit/history"
)

// peaks are the most that a server has used, over all its restarts.
type peaks struct {
	mu sync.Mutex
	history.Usage
}

var (
	highWaterMark = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)
	panicMessage  = regexp.MustCompile(`.*panicked.*\n.*`)
	size          = regexp.MustCompile(`^(\d+)([MG])iB$`)
)

// MemoryBytes is each server's budget.
func (o Options) MemoryBytes() (int64, error) {
	match := size.FindStringSubmatch(o.Memory)
	if match == nil {
		return 0, fmt.Errorf("give the memory in MiB or GiB, not as %q", o.Memory)
	}
	n, err := strconv.ParseInt(match[1], 10, 64)
	return n << map[string]int{"M": 20, "G": 30}[match[2]], err
}

// Measure notes the server's memory and disk. The kernel keeps the peak of memory between calls.
func (n *Node) Measure() {
	var memory, log, disk int64
	if p := n.process.Load(); p != nil {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Process.Pid)) // none, if it has just exited
		if match := highWaterMark.FindSubmatch(status); match != nil {
			memory, _ = strconv.ParseInt(string(match[1]), 10, 64)
		}
	}
	n.Disk.busy.Lock()
	entries, _ := os.ReadDir(n.Disk.data()) // none, if it has just been wiped
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			if disk += info.Size(); strings.HasPrefix(entry.Name(), "log-") {
				log += info.Size()
			}
		}
	}
	n.Disk.busy.Unlock()

	n.peaks.mu.Lock()
	defer n.peaks.mu.Unlock()
	raise(&n.peaks.Memory, memory<<10)
	raise(&n.peaks.Log, log)
	raise(&n.peaks.Disk, disk)
}

func raise(peak *int64, now int64) {
	if now > *peak {
		*peak = now
	}
}

// Usage returns the server's peaks, and the panics in its log.
func (n *Node) Usage() history.Usage {
	n.Measure()
	n.peaks.mu.Lock()
	defer n.peaks.mu.Unlock()
	usage := n.peaks.Usage
	usage.Server = n.Index
	usage.Budget, _ = n.cluster.MemoryBytes()   // Start has checked it
	log, _ := os.ReadFile(n.Disk.root + ".log") // Start has written it
	for _, message := range panicMessage.FindAll(log, -1) {
		usage.Panics = append(usage.Panics, strings.Join(strings.Fields(string(message)), " "))
	}
	return usage
}
