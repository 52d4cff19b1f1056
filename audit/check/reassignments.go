package check

// A collection that grows reassigns its vectors between partitions, and may move them back. So where a
// vector was seen says where it is only until the cluster next reports reassignments.

import (
	"time"

	"trellis/audit/history"
)

// reportDelay is how long after a move the recorder has surely heard of it.
const reportDelay = 5 * time.Second

// reassignmentTimes returns when the cluster reported more reassignments than ever before.
func reassignmentTimes(layouts []history.Layout) (times []history.Time) {
	most := 0
	for _, layout := range layouts {
		if layout.Reassignments > most {
			most, times = layout.Reassignments, append(times, layout.At)
		}
	}
	return times
}

func (r *run) movedIn(from, to history.Time) bool {
	for _, at := range r.reassignments {
		if from <= at && at <= to {
			return true
		}
	}
	return false
}

// reshaped reports whether any vector was seen outside the partition that saved it.
func (c *collection) reshaped() bool {
	for _, r := range c.registers {
		for _, w := range r.writes {
			for _, got := range w.sightings {
				if got.partition != w.partition {
					return true
				}
			}
		}
	}
	return false
}

// locate returns the partition that held w all through the fault in which op was made, or NoPartition
// if the record cannot tell.
func (r *run) locate(w *write, op *history.Op) int {
	if !r.reshaped[op.Collection] {
		return w.partition
	}
	partition, seen, until := w.partition, w.sent, op.Done
	for _, got := range w.sightings {
		if got.op.Done < op.Sent {
			partition, seen = got.partition, got.op.Sent
		}
	}
	for _, f := range r.Faults {
		if overlaps(op, f.Began, f.Settled) {
			if until = f.Settled; f.Began < seen {
				seen = f.Began
			}
		}
	}
	if r.movedIn(seen-reportDelay, until+reportDelay) {
		return history.NoPartition
	}
	return partition
}

// describeChanges says how much of the cluster's own reshaping the faults have met.
func (r *run) describeChanges(v *Verdict) {
	var reassignments, readReplicas, partitions int
	for _, layout := range r.Layouts {
		reassignments, readReplicas, partitions = larger(reassignments, layout.Reassignments), larger(readReplicas, layout.ReadReplicas), larger(partitions, len(layout.Replicas))
	}
	var amidReassignments share
	for _, f := range r.Faults {
		amidReassignments.add(r.movedIn(f.Began-grace, f.Ended))
	}
	v.figure("up to %d partitions and %d read replicas; %d vectors reassigned to new cells, amid %s faults", partitions, readReplicas, reassignments, amidReassignments)
}

func larger(a, b int) int {
	if a > b {
		return a
	}
	return b
}
