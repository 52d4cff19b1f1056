# What limits the main job now

The runs are in [docs/benchmarks.md](../docs/benchmarks.md). There is a limit for each setting. The first section is about the present code. The others
were measured at 48edeca or before, and their limits are still there behind it.

## The stopping rule
A search of the stand-in at 10M took 337 µs of the servers' CPU at 48edeca, and takes 954 at 12996a2 ([the runs](../docs/benchmarks.md#the-cost-of-the-stopping-rule)).
It makes 118 steps for 83 and 0.63 hand-offs for 0.44, and scans 14,000 codes where it used to scan about one cell. `perf record -a`, flat out, shows no single cause:

| | Share of 32 cores |
|---|---|
| Following edges: finding slabs, waiting for rows, preparing and scoring | about 22% |
| Scanning codes | 8% |
| Admitting scored vertices to the beam, and copying its pool | 8% |
| Weighing the evidence, the prior and the model | 6% |
| The router | 3% |
| Idle | 11% |

The rest is the kernel, the load generator, and functions of under 1% each. Reusing the pool's buffers, a vectorised filter and a cheaper exponential together made no gain
that could be told from noise, and were not kept.

The rule overpays here: recall is 0.986, because harder data gives the same evidence. With every kind's misses counted at their least, the same model took 87 steps and 9,700 codes
for 0.978, but 54 of 1,550 kinds then fell under 0.95. A fixed beam of 40 gets 0.952 for 465 µs, and still scans 7,000 codes.

**Next:** evidence that tells the stand-in from those harder cases, a scan of one bit a dimension, and fewer slabs looked up for each search.

## The ssd profile: the disk's reads
At the rated load of 11,072 a second a search makes 7.6 reads, or 84,000 a second in all, and `fio` gets 85,000 to 102,000 from the host's
disk. The servers use a third of the cores. So this is within a fifth of the limit, and only fewer reads will raise it. Holds used to
fail far below, in bursts of Trellis's own making ([bursts.md](bursts.md)). A dozen bursts still spoiled ten minutes at 10,000, by a little. They were not traced, but
this disk has been seen to stop for a quarter of a second, and such a stall fails all that it meets.

**Next: one cache in place of three.** The replicas of a partition cache much the same blocks, and as one they would bring 6.7 reads down
to 4.2 ([record-cache.md](record-cache.md)). A search takes all of its records from the few servers that it walks on, so that needs the
rerank to be parted from the walk: ask the replica that caches a block for the distance. It would trade reads for messages, which suits one
shared disk and not a slow network.

## Warm: waiting for memory, and stalls
`perf record -a` at 100M and 26,000 searches a second, which is a little over what holds, at c4f0a3e:

| | Share of 32 cores | µs a search |
|---|---|---|
| Search threads, linking included | 54% | 660 |
| ... asking for rows, and finding slabs and edges, which is nearly all waiting for memory | 16% | 190 |
| ... scanning and scoring codes | 6% | 75 |
| ... the kernel | 6% | 75 |
| ... all else, none of it over a thirtieth of these threads' time | 26% | 320 |
| Control threads | 11% | 135 |
| The load generator | 11% | 130 |
| Logs | 1% | 12 |
| Idle | 22% | |

By our count a search touches some 8,000 cache lines, which at this rate is 13 GB a second, and far from what the memory can carry. If every
miss overlapped they would take about 80 µs ([walk-speed.md](walk-speed.md)). The disk does next to no reads, and the loopback network
appears only as that kernel time. So the limit is the latency of memory under a virtual machine, in a profile that is otherwise flat. The idle
fifth is the gate's ([applying-under-searches.md](applying-under-searches.md)), and skewed traffic's, under which the busiest server does
1.2 to 1.4 times the mean.

The rated load is lower still, because short stalls set the p99, and over ten minutes they fail 0.2% of searches. One kind was
[found and removed](slot-reuse.md#a-stall-that-only-100m-showed). In the traces that followed, searches were also kept out for 7 to 12 ms
while a control thread swept slabs, or took the fault for a new huge page as a slab grew. Whether those two explain the rest is not known.

**Next: nothing slow behind the gate.** Find a sweep's edges on another thread, from a clone of the slab, and have the memory thread keep a
few huge pages ready. Then trace the ten minutes again.

## Separate machines: the slowest machine, and hand-offs
On virtual machines whose network is a tunnel, a search with its share of the writes now takes 3.2 packets on 10 servers and 4.2 on
20 ([packets.md](packets.md)), and a tenth more CPU. Each size gives out with a quarter of its CPU idle, while other tenants starve one
machine or another. Next: machines that are not shared, and fewer turns for each write. [scaling.md](scaling.md) has the figures.

## Memory
Holes in the slabs' heap are now given back, and a large server's headroom is fixed. One with under 1 GiB that its replicas nearly fill can
still pass its budget, by 30 MiB in one run ([memory.md](memory.md)). And at about 15M vectors a server the ssd profile leaves the graph
hardly any room to grow, since it takes 130 B a vector of the 147 that the profile allows.
