package check

// The checks here are of listings, of zones, and of service while the metadata has no majority.

import (
	"fmt"
	"sort"
	"time"

	"trellis/audit/history"
)

// checkListings holds that a page lists no id whose delete had been saved, and every id of its range
// that lived all through the call.
func checkListings(r *run, v *Verdict) {
	pages, deleted := 0, 0
	for _, c := range r.collections {
		var ids []uint64
		for id := range c.registers {
			ids = append(ids, id)
		}
		sort.Slice(ids, func(i, j int) bool { return ids[i] < ids[j] })
		for _, op := range c.listings {
			if op.Error != "" {
				continue
			}
			pages++
			for _, id := range op.Page.IDs {
				if c.registers[id] == nil {
					v.breach("%s listed id %d, which nobody had sent", op, id)
				}
			}
			first := sort.Search(len(ids), func(i int) bool { return ids[i] >= op.Page.From })
			for i := first; i < len(ids) && ids[i] <= op.Page.Through; i++ {
				reg, listed := c.registers[ids[i]], op.Page.Has(ids[i])
				mayLive, mayBeAbsent := reg.possibleStates(op)
				if !mayLive && len(reg.writes) > 1 {
					deleted++
				}
				if listed && !mayLive {
					v.breach("%s listed id %d, which was deleted or never stored:%s", op, reg.id, reg.around(op))
				} else if !listed && !mayBeAbsent {
					v.breach("%s left out id %d, which lived all through it:%s", op, reg.id, reg.around(op))
				}
			}
		}
	}
	v.figure("%d pages, whose ranges held a deleted id %d times", pages, deleted)
}

// possibleStates reports whether the id can have had a vector, and can have had none, during op.
func (r *register) possibleStates(op *history.Op) (live, absent bool) {
	for _, w := range r.writes {
		if w.maybeHeld(op) {
			live, absent = live || w.vector != nil, absent || w.vector == nil
		}
	}
	return live, absent
}

// excusesProbe reports whether a partition is that of a probe, at a time when a zone may have been down
// or has only just come back.
func (r *run) excusesProbe(layout history.Layout, partition int) bool {
	for _, f := range r.Faults {
		if f.Began <= layout.At && layout.At <= f.Settled+spreadWithin {
			return contains(layout.Probes, partition)
		}
	}
	return false
}

// isAmbiguous reports whether a layout may give one server's former address, which another now has.
func (r *run) isAmbiguous(layout history.Layout) bool {
	for _, f := range r.Faults {
		if f.Readdressed && f.Began <= layout.At && layout.At <= f.Settled+grace {
			return true
		}
	}
	return false
}

// spreadWithin is how long a partition that was created while a zone was down has to spread to it.
const spreadWithin = 30 * time.Second

// checkZones holds that every partition spans three zones at every step of every move, and that none
// is left down by the loss of a zone in the middle of a drain.
func checkZones(r *run, v *Verdict) {
	layouts, reported := 0, map[string]bool{}
	for _, layout := range r.Layouts {
		if !hasZoneToSpare(layout.Zones) || r.isAmbiguous(layout) {
			continue
		}
		layouts++
		for partition, urls := range layout.Replicas {
			var zones []string
			spanned := map[string]bool{}
			for _, url := range urls {
				zones, spanned[layout.Zones[url]] = append(zones, layout.Zones[url]), true
			}
			if place := fmt.Sprint(partition, urls); len(spanned) < 3 && !reported[place] && !r.excusesProbe(layout, partition) {
				reported[place] = true
				v.breach("at %.3f partition %d was in the zones %v", layout.At.Seconds(), partition, zones)
			}
		}
	}
	losses := 0
	for _, f := range r.Faults {
		if f.ZoneLost {
			losses++
		}
		if len(f.Down) > 0 {
			v.breach("%s left partitions %v down", f, f.Down)
		}
	}
	v.figure("%d layouts with a zone to spare; %d zones lost in the middle of a drain", layouts, losses)
}

// hasZoneToSpare reports whether three zones are left without any one server. If not, a drain may be
// unable to keep the spread.
func hasZoneToSpare(zoneByURL map[string]string) bool {
	servers := map[string]int{}
	for _, zone := range zoneByURL {
		servers[zone]++
	}
	for _, n := range servers {
		if n == 1 {
			return len(servers) > 3
		}
	}
	return len(servers) >= 3
}

// outageWindow is long enough for every server to be sent many searches and writes that it can serve.
const outageWindow = 10 * time.Second

// checkWithoutMetadata holds that every server which is up goes on saving writes and answering
// searches in full, in each window of a time in which the metadata has no majority.
func (r *run) checkWithoutMetadata(v *Verdict) {
	windows := 0
	for _, f := range r.Faults {
		for to := f.Lifted; f.NoMetadata && to-outageWindow >= f.Struck+grace; to -= outageWindow {
			windows++
			saved, full := map[int]bool{}, map[int]bool{}
			for _, op := range r.Ops {
				if op.Sent < to-outageWindow || op.Done > to {
					continue
				}
				full[op.Server] = full[op.Server] || op.Kind == history.Search && op.Full()
				for _, item := range op.Items {
					saved[op.Server] = saved[op.Server] || item.Outcome == history.Saved
				}
			}
			for server := range r.Setup.Servers {
				if !contains(f.Servers, server) && !(saved[server] && full[server]) {
					v.breach("without the metadata, with %d of %d servers dead, server %d stopped serving in the %v before %.3f (a write saved: %t, a search full: %t)",
						len(f.Servers), len(r.Setup.Servers), server, outageWindow, to.Seconds(), saved[server], full[server])
				}
			}
		}
	}
	if windows > 0 {
		v.figure("%d windows of %v in which the metadata had no majority", windows, outageWindow)
	}
}
