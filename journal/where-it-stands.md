# What limits the main job now

The runs are in [docs/benchmarks.md](../docs/benchmarks.md). There are three limits, one for each setting.

## The ssd profile: the disk
A search makes 8 or 9 reads where `baseline` made 13, and the host's disk does 90,000 to 110,000 a second. Holds used to fail far
below that, in bursts. Those were Trellis's own doing: any stall of a few milliseconds set off second batons, which doubled the reads
([bursts.md](bursts.md)). A stall of 19 ms now fails next to no search. One that outlasts the deadline still fails all that it meets.

Next: fewer reads. Writes cost the cache about a quarter of its memory ([memory.md](memory.md)), and the three replicas of a partition
cache much the same blocks ([record-cache.md](record-cache.md)).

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

## Separate machines: the slowest machine, and hand-offs
On virtual machines whose network is a tunnel, a search with its share of the writes now takes 3.2 packets on 10 servers and 4.2 on
20 ([packets.md](packets.md)), and a tenth more CPU. Each size gives out with a quarter of its CPU idle, while other tenants starve one
machine or another. Next: machines that are not shared, and fewer turns for each write. [scaling.md](scaling.md) has the figures.

## Memory
Holes in the shelves' heap are now given back, and a large server's headroom is fixed. One with under 1 GiB that its replicas nearly fill can
still pass its budget, by 30 MiB in one run ([memory.md](memory.md)).
