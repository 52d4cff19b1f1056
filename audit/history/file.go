package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync"
	"time"
)

// Entry is one line of a history file, which is gzipped JSON. Exactly one field is set.
type Entry struct {
	Setup     *Setup     `json:",omitempty"`
	Op        *Op        `json:",omitempty"`
	Call      *Call      `json:",omitempty"`
	Restore   *Restore   `json:",omitempty"`
	Fault     *Fault     `json:",omitempty"`
	Layout    *Layout    `json:",omitempty"`
	Audit     *Audit     `json:",omitempty"`
	Mishap    *Mishap    `json:",omitempty"`
	Intrusion *Intrusion `json:",omitempty"`
	Usage     *Usage     `json:",omitempty"`
	Probe     *Probe     `json:",omitempty"`
	Estimate  *Estimate  `json:",omitempty"`
	Pause     *Pause     `json:",omitempty"`
	Wait      *Wait      `json:",omitempty"`
}

// Log writes a history to a file as it happens, and owns the run's clock.
type Log struct {
	start time.Time
	mu    sync.Mutex
	file  *os.File
	zip   *gzip.Writer
	err   error
}

// Begin starts the clock and a history at path.
func Begin(path string, setup Setup) (*Log, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // only a bad level is an error
	log := &Log{start: time.Now(), file: file, zip: zip}
	setup.Started = log.start.UTC()
	log.Add(Entry{Setup: &setup})
	return log, nil
}

// Now reads the run's clock.
func (l *Log) Now() Time { return time.Since(l.start) }

// Add appends an entry. Close reports any failure.
func (l *Log) Add(entry Entry) {
	line, err := json.Marshal(entry)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		_, err = l.zip.Write(append(line, '\n'))
	}
	if l.err == nil {
		l.err = err
	}
}

// Mishap records a failure that counts against the given promise.
func (l *Log) Mishap(promise int, what string) {
	l.Add(Entry{Mishap: &Mishap{At: l.Now(), Promise: promise, What: what}})
}

// Miss records that a target of timeliness was not met.
func (l *Log) Miss(promise int, what string) {
	l.Add(Entry{Mishap: &Mishap{At: l.Now(), Promise: promise, What: what, Gravity: Miss}})
}

// Waited records a wait that has just ended.
func (l *Log) Waited(promise int, what string, since Time, limit time.Duration) {
	l.Add(Entry{Wait: &Wait{Span{since, l.Now()}, promise, what, limit}})
}

// Unstaged records that the run shows less about a promise than it was meant to.
func (l *Log) Unstaged(promise int, what string) {
	l.Add(Entry{Mishap: &Mishap{At: l.Now(), Promise: promise, What: what, Gravity: Unstaged}})
}

// Close finishes the file.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, err := range []error{l.err, l.zip.Close(), l.file.Close()} {
		if err != nil {
			return err
		}
	}
	return nil
}

// Read loads a history file.
func Read(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	h := &History{}
	for lines := json.NewDecoder(zip); ; {
		var entry Entry
		if err := lines.Decode(&entry); errors.Is(err, io.EOF) {
			return h, nil
		} else if err != nil {
			return nil, err
		}
		h.add(entry)
	}
}

func (h *History) add(entry Entry) {
	switch {
	case entry.Setup != nil:
		h.Setup = *entry.Setup
	case entry.Op != nil:
		h.Ops = append(h.Ops, entry.Op)
	case entry.Call != nil:
		h.Calls = append(h.Calls, entry.Call)
	case entry.Restore != nil:
		h.Restores = append(h.Restores, *entry.Restore)
	case entry.Fault != nil:
		h.Faults = append(h.Faults, *entry.Fault)
	case entry.Layout != nil:
		h.Layouts = append(h.Layouts, *entry.Layout)
	case entry.Audit != nil:
		h.Audits = append(h.Audits, *entry.Audit)
	case entry.Intrusion != nil:
		h.Intrusions = append(h.Intrusions, *entry.Intrusion)
	case entry.Usage != nil:
		h.Usages = append(h.Usages, *entry.Usage)
	case entry.Probe != nil:
		h.Probes = append(h.Probes, entry.Probe)
	case entry.Estimate != nil:
		h.Estimates = append(h.Estimates, *entry.Estimate)
	case entry.Pause != nil:
		h.Pauses = append(h.Pauses, *entry.Pause)
	case entry.Wait != nil:
		h.Waits = append(h.Waits, *entry.Wait)
	case entry.Mishap != nil:
		h.Mishaps = append(h.Mishaps, *entry.Mishap)
	}
}
