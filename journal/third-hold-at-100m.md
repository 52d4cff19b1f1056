# Where the time goes at 100M, before and after the work on stalls, steps, probes and writes

**The rated load for a minute is 30,183 a second, 1.15 times fcdde5a4's 26,302. The aims of 1.5 times and of 50,000 are missed, and no hold of 15 minutes was made.**
Those are one rating each, on different days, so the ratio is rough.

**Method.** Both ran on 32 cores of an AMD EPYC of family 25, without AVX-512. The figures of fcdde5a4 are from an independent study of its speed, with seed 910101. The new build is 7c51a859, which has
an earlier form of [the prefetches](dropped-prefetches.md). Its host withheld 4.7 core-seconds during the rating. The import took 1,259 s, against 1,249.

    trellis cluster up --dir c --servers 10 --share-files --memory 11GiB
    trellis bench load --rows 100M --datatype f16 --seed 120110
    # Restart, and search flat out until 99.9% of blocks are cached, which took 98 s.
    trellis bench rated --traffic skewed --from 30k --prime-seconds 2 --probe-seconds 4 --warm-up 1 --seconds 60

| | fcdde5a4 | 7c51a859 |
|---|---|---|
| Rated load, for 60 s | 26,302 | 30,183 |
| Holds that failed first, with their p99 | 30,943 (25), 28,777 (29) | 40,244 (50), 37,427 (45), 34,207 (28) |
| Flat out, with no writes | 40,600 to 48,600 | 55,500 and 57,000 |
| p99, ms; failed | 10.7; 0.007% | 13.5; 0.012% |
| Recall; of the sparsest tenth | 0.987; 0.962 | 0.981; 0.962 |
| Most searches' rung | 2, for 94% | 1, for 90% |
| Servers' µs a search, with its writes | 661 | 699 |

No answer was wrong. **A search is no cheaper at the rated load,** though each core is slower when more are busy. The new collection earned a lower rung, with a lower mean recall.
We do not know whether the seed or [the wider rerank](exact-votes.md) caused that, and it may account for part of the gain.

**The limit is about 151,000 a second:** 32 cores over 212 µs, which is 197 steps of 0.5 µs and an estimated 113 for the rest.

| ms | Generator | Sockets | Queues | Gate | Walk | Leases | Hand-offs | All | Steps; hand-offs |
|---|---|---|---|---|---|---|---|---|---|
| Before, typical | 0.47 | 0.94 | 0.81 | 0.07 | 0.27 | 0.83 | 0.37 | 3.77 | 146; 0.22 |
| After, typical | 0.58 | 1.21 | 1.31 | 0.18 | 0.27 | 0.55 | 0.31 | 4.41 | 146; 0.17 |
| Before, slowest 1% | 1.06 | 1.80 | 2.45 | 0.60 | 2.36 | 0.06 | 5.74 | 14.08 | 1,028; 3.0 |
| After, slowest 1% | 0.74 | 2.15 | 3.87 | 1.28 | 3.02 | 0.04 | 6.55 | 17.71 | 1,074; 2.8 |

| The 40 search threads | Computing | In the kernel | Waiting for a core | Asleep |
|---|---|---|---|---|
| Before | 13.5 | 1.4 | 2.4 | 22.7 |
| After | 16.2 | 1.6 | 3.6 | 18.7 |

Control threads took 1.7 cores, linking and the other threads 1.1, recall's trials 0.4, the generator 2.2, and disks 0.1. The busiest server took 1.05 times the mean CPU.
**The slowest searches are still slow because they do seven times the work.**

A hold of about 700 s at 27,768 a second followed. Its report was lost by a mistake in the script that ran it, so we do not know whether it passed.

## At 10M
**The rated load is about 1.3 times fcdde5a4's, and a search takes about 8% less CPU.** The builds took turns on one quiet host of the same kind, which withheld at most 2.1 core-seconds in a run.
Each imported once, and was restarted for each round. **The holds lasted 45 s, not 60.**

    trellis cluster up --dir c --servers 10 --memory 5GiB --share-files
    trellis bench load --rows 10M --datatype f16 --seed 120111
    trellis bench rated --traffic skewed --from 39k --prime-seconds 12 --probe-seconds 3 --warm-up 1 --seconds 45     # 36k for fcdde5a4

| Three rounds | fcdde5a4 | 034852ce |
|---|---|---|
| Rated load | 33,164; 37,073; none in the time allowed, and under 40,736 | 47,247; 47,247; 50,803 |
| The lowest hold that failed, with its p99 | 37,586 (17); none; 40,736 (19) | 50,803 (55); 50,803 (38); none |
| p99, ms | 9.4; 12.0 | 14.7; 13.5; 14.8 |
| Recall | 0.983; 0.982 | 0.984; 0.982; 0.983 |
| ... of the sparsest tenth | 0.973; 0.973 | 0.972; 0.975; 0.972 |
| Servers' µs a search | 517; 522 | 475; 494; 458 |
| A write's p50, ms | 112; 111 | 138; 138; 134 |

The two whole rounds give 1.42 and 1.27. The first flatters the new build, since a rating steps down further after each failure. No answer was wrong.

**Twenty servers were not rated against ten again.** [Probes](probes-by-datagram.md) and [writes](one-exchange.md) add about 3% and 2% to that ratio, by estimate, so 1.7 is probably still missed.

## Under faults
Three records of clients' requests, of 70 to 110 s under 57 faults in all, broke no rule of safety on faf1c5c3. They had cut links, pauses with stopped clocks, named vectors and versions.
The host was saturated by a build, so their many late and refused calls say nothing of service. All three were cut off during their final checks of the cluster.

## Each change's own gain

| Change | Gain | Measured on |
|---|---|---|
| [Prefetching each row twice, and smaller trims](dropped-prefetches.md) | 7% of a search's CPU | One process, 5M |
| [No far side at rung 2](what-the-ladder-spends.md) | 5% of search threads' time at that rung, which few searches took here | Ten servers, 2M |
| [Giving way to a backlog, and fewer hedges](recovery-from-stalls.md) | 20 to 37% fewer slow searches after a stall | Ten servers, 10M |
| [Probes by datagram](probes-by-datagram.md) | 0.4 ms of the median, and no CPU | Fourteen one-core servers |
| [One exchange a beat, and a longer beat](one-exchange.md) | 20 to 30% of writes' CPU on one-thread servers, and about 5% on others | Ten and twenty servers, 2M |

## What stands in the way
- **CPU.** 1.5 times is 39,500 a second. At 37,427 the servers took 26 of the 32 cores and were overloaded, so a search must cost about a quarter less.
- **A step has no dominant part.** It runs about 4,050 instructions. [The two new layouts](dropped-prefetches.md) were bounded at 1.5% and 2.5% of a search, and so were not built.
- **The long searches are the sparsest queries,** which have no recall to spare. [Degree 32](degree.md) takes fewer steps, but scores as many codes.
- **Half or more of hand-offs add no result,** but [telling which](exact-votes.md) cost more CPU than it saved.
- **The cost of a search depends on the hot region.** Probes of 4 s passed at 40,244, a third above the rate that held for a minute.
