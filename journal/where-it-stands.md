# What limits the main job now

The runs are in [docs/benchmarks.md](../docs/benchmarks.md).

## At 2d7b3099

| Setting | What stands in the way | Next |
|---|---|---|
| 10M on one host | Queues at single servers, with 22 of the 32 cores busy. [41,000 searches a second](runs-of-2d7b3099.md) take 476 µs each, against [an estimated least of 193](where-the-time-goes-on-one-host.md#the-holds-beside-the-limit). Of some thirty changes to the queues, [none gained over 6%](seats.md) in p99 on a quiet host. | Less work in each visit and each hand-off. No single part is large. |
| 100M on one host | Not known, since [the one rating began on cold caches](second-hold-at-100m.md). At about 900 µs a search, 32 cores cannot reach 50,000. | Rate it warm. |
| Twenty servers | p99, and not the CPU: they do 1.88 times the searches of ten flat out, but are rated at 1.38 times. | Fewer [probes for leases](price-of-distribution.md). |
| A billion | [The rung that the whole collection needs](rungs-at-scale.md), and the hand-offs that it makes. | Better edges for sparse regions. |

The next section is about the stopping rule, as it was at 86a021a. The others were measured at 48edeca or before.

## The stopping rule
A search of the stand-in at 10M took 337 µs of the servers' CPU at 48edeca, and 954 with the first fit of [the stopping rule](stopping.md). The second fit takes 16% less than the first
([the runs](runs-to-d7f54cc.md#the-cost-of-the-stopping-rule)). It makes 93 steps for 48edeca's 83 and 0.6 hand-offs for 0.44, and scans 9,400 codes where that scanned about one cell.

**Less effort is not the answer.** In one process and with an interim fit, halving the rule's strictness gave a recall of 0.970 for three quarters of the time, but left the sparsest queries at 0.954 on 40 servers. They take three times the mean work, and they are what the promise is about.

**A walk pays for each page that it touches.** On a 32-core EPYC under a hypervisor, over 8 GiB of huge pages, a load that depends on the last takes 360 ns. Batches of 8 take 67 ns a load and batches of 64 take 33, a scan takes 4 ns a line,
and 32 cores together do not run out of bandwidth. A search of about the present effort scored 1,100 codes through edges and 400 as samples, met 250 slabs, and made 19 batches of only 5 steps each, with six dependent loads in every batch.
By our count that is 160 µs of waiting, and the scans are 50 more. The rest is spread thinly over many functions.

**Next:** interleave several searches on a thread, so that their batches are large; fewer loads for each slab, which now costs ten cache lines to score four codes; and routing once.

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
