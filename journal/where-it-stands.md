# What limits the main job now

The runs are in [docs/benchmarks.md](../docs/benchmarks.md). There are three limits, one for each setting.

## The ssd profile: bursts, and then the disk
A search makes 8 or 9 reads where `baseline` made 13, so the host's disk could carry about 12,000 a second, and probes of
6 s pass at 11,666. But holds of a minute lose 0.3 to 1% of their searches in bursts, even at 7,000, while the median stays
at 1.4 ms. Incremental checkpoints were meant to end that, and did not. **The cause is not isolated.** What is known:

- Holds fail more as a run goes on. By then an insert writes 26 to 36 KB instead of 14, so graphs are being rewritten.
- Near 12,000 a second, sampling the device every 100 ms shows it tip from 90,000 reads a second at 0.3 ms each to 110,000
  or more at 1.8 ms, with no large write or discard in sight. The offered load is the same, so the extra reads may be second
  batons, which would keep a queue standing once it had formed.
- The ten logs ask the one device for about 2,000 flushes a second, which are in progress for over half of the time.

Next: trace one burst at 7,000 a second, where the disk has room, to its first late read. Start no second baton while reads
are queueing. Space the syncs out as the disk fills, as turns are spaced when the processors do.

## Warm: the gate, and then the walk
`perf record -a` at 100M and 17,000 searches a second, as shares of 32 cores:

| | |
|---|---|
| Idle | 40% |
| Search threads, wiring included | 41% |
| ... scoring, and following edges | 10% |
| ... numbering shelves and looking them up | 8% |
| ... scanning cells and the router | 3% |
| Control threads | 10% |
| The load generator | 7% |
| Logs | 1% |

Searches alone keep 26 cores busy and reach 44,400 a second. With writes, the servers never use more than 23, whatever is
offered. Near saturation the gate holds each search thread up for a fifth of its time
([applying-under-searches.md](applying-under-searches.md)), and that is our reading of the idle cores.

A search at 100M expands 130 vertices, and so touches some 5,000 cache lines, at 17 ns each if their misses overlap
([walk-speed.md](walk-speed.md)). That is an estimate of 85 µs against the 583 that it takes, so memory's bandwidth is far
from being the limit. Nor is the disk, at 5% of its reads, or the loopback network.

Next: no gate for the common changes. A vertex's edges are now one cache line, which a sequence number could guard, and a
shelf that must grow could be copied and swapped. Only freeing slots and installing a checkpoint would then wait for walks.
After that, a table by cell that leads straight to a shelf, in place of two hash maps.

## Separate machines: packets
On virtual machines whose network is a tunnel, a search with its share of the writes takes 4.7 packets on 10 servers, 7.3 on
20 and 10.1 on 40, and the CPU that it costs follows. More servers mean more hand-offs, but also smaller batches on every
connection, for batons, answers and Raft alike. Next: let a busy thread hold its messages back for a moment, and measure that
against the latency. [scaling.md](scaling.md) has the figures.

## Memory
With 30M vectors a server the ssd profile serves searches but refuses upserts, because those stop at 90% of `--memory`. And
after half an hour of writes on 40 servers the cache had shrunk to nothing, and most servers were up to 96 MiB over their
budget. The cause of that is not known. Holes in the shelves' heap, which were about 6% of it in one shorter run, are a suspect.

## Not yet compared
Searching every shard, or the nearest few, on the same engine. DiskANN on the same disk. Read leases against a quorum barrier.
