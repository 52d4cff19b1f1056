# The baseline

`baseline` is commit `da6b228`, the first version that does the main job from start to finish. Later versions are
measured against it. 10M stand-in vectors as f32 (seed 4103), 10 servers on one 32-core virtual machine with one disk,
even traffic, holds of 60 s:

| Profile | Rated load | The next rate tried |
|---|---|---|
| ssd, 700 MB a server | **4,500** searches/s, p99 5.7 ms, recall 0.969 | 6,000: p99 9.0 ms, but 0.56% failed |
| warm, 4 GiB a server, nothing shared | **not established**: just under 12,000 by the look of it, but no hold of the main job passed | 12,000: p99 15.2 ms, all else met; 20,000: p99 23 ms |

Each is one hold, at a rate chosen by hand, so the true limit is only bracketed. Every run is in
[docs/benchmarks.md](../docs/benchmarks.md).

**Writes.** The rate was held for ten minutes with none refused or unknown, no growing backlog, and 35 KB written for each insert. **The write p99 of 25 ms is missed: it was 106 ms** (p50 18.6 ms, batches of 10; a low-priority build ran beside it for about two of the minutes). The limit is the one control thread of each server, which also sweeps and plans back-edges. A gate for each turn and planning on the leader alone were tried, and neither brought it down.

## What limits it
- **ssd: stalls, and then the disk.** The disk serves about 11,000 searches a second, at 11 to 13 reads each, and probes
  of 5 s pass at 7,600. Holds fail lower, in bursts around checkpoints ([applying-under-searches.md](applying-under-searches.md)).
  The log's size forces a checkpoint long before 5% of a partition has changed, so an insert costs 56 to 105 KB of writes.
- **warm: the processor, and the gate.** A search alone costs 428 µs at saturation, most of it waiting for memory
  ([walk-speed.md](walk-speed.md)), and a server's searches all stop while it applies entries.

## What to try next
1. Checkpoint only the slabs that changed, and stop the log's size from forcing it. That removes most background writes.
2. Make edges atomics, so that applying needs no gate.
3. Spend the margin of calibration: unseen queries get 0.970 where 0.95 is asked for.
4. Get the graph below a quarter of the index, before trying 100M in the ssd profile ([disk-layout.md](disk-layout.md)).
