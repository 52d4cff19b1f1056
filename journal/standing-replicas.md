# Standing read replicas

**Problem.** Twenty servers carried [1.3 to 1.5 times](bug-A5-scaling.md) the rated load of ten. With three copies each holds half as much of a collection, so a search makes over twice the hand-offs, at about 220 µs each.
Meanwhile half of each server's memory lay idle. And a doubling reassigned a fifth of the vectors, to make twice the partitions.

**Decision.** Beyond ten servers there are two partitions to a server, and at least 40. Each server reads enough bordering partitions to hold 30% of the collection, which is what it held among ten.

| Question | Chosen | Rejected |
|---|---|---|
| What is spare memory? | What is left once the replicas fit with their records, in 60% of it. | What the graphs leave. Copies would push records out of the cache, and a read from disk costs more than a hand-off saves. |
| Who chooses? | The import, which then regroups the cells for all copies. Later the metadata's leader, from the router alone. | The leader always, with the choice in its memory. It needed no new format, but did not find the import's choice again: 0.172 hand-offs against 0.141, and a busiest server of 1.28 against 1.09. |
| When do they go? | At 70% of the memory, one by one, or when their server has been down for `rebuild_after`. | After 10 s down, as for a hot partition. Every restart would copy half of a server again. |

## Plans, in a model
One router of 5,714 cells, as for 10M stand-in vectors, and 20,000 fresh queries. A query goes on while another server has a tenth of its neighbourhood. That gives fewer hand-offs than real searches make, so only ratios count.
"Probed" is how many peers a server asks to confirm its leases, and "busiest" is over the mean, before searches adapt to load. Each row is one plan, of 40 partitions unless it says otherwise.

| Servers | Copies | Cost of a probed peer | Hand-offs | Probed | Busiest |
|---|---|---|---|---|---|
| 10 | 3 | 0 | 0.198 | 4.0 | 1.05 |
| 10 | 3 | 0.01 | 0.218 | 2.6 | 1.06 |
| 10 | 3 | 0.03 | 0.217 | 2.1 | 1.06 |
| 10 | 4 | 0.01 | 0.070 | 3.3 | 1.05 |
| 10 | 5 | 0.03 | 0.028 | 3.9 | 1.09 |
| 20, with 80 partitions | 3 | 0 | 0.419 | 4.4 | 1.08 |
| 20 | 3 | 0 | 0.464 | 3.6 | 1.08 |
| 20 | 3 | 0.01 | 0.486 | 2.5 | 1.08 |
| 20 | 3 | 0.02 | 0.497 | 2.2 | 1.16 |
| 20 | 6, cells as they were | 0.01 | 0.223 | 5.1 | 1.24 |
| 20 | 6, cells regrouped | 0 | 0.138 | 7.4 | 1.06 |
| **20** | **6, cells regrouped** | **0.01** | **0.141** | **5.1** | **1.09** |
| ... once the copies have given way | 3 | 0.01 | 0.604 | 2.5 | 1.22 |
| 20 | 8, cells regrouped | 0.01 | 0.054 | 6.4 | 1.08 |
| 20, grown from 10 | 3 | 0.01 | 0.701 | 2.3 | 1.28 |
| 20, grown from 10 | 6 | 0.01 | 0.211 | 4.9 | 1.23 |

So a cluster that doubles keeps the hand-offs that it had, and moves no vector. **The price is paid by one that doubles with no memory to spare:** it makes half as many hand-offs again as a fresh import would.
A read replica needs two voters' answers where a voter needs one, which is why the annealing counts probed peers. A cost of 0.015 left one test's plan with a busiest server of 1.22.

## On real servers
One core for each server, with [the same method](fewer-probes.md#measured): 3M vectors, one run each, and holds of only 6 s. Ten were placed for few peers, and have the means of two clusters.

| Servers | Copies | Rated | Flat out | Hand-offs | At about the rated load: µs a search | Of that, the control thread | Packets |
|---|---|---|---|---|---|---|---|
| 10 | 3 | 11,048 | 21,424 | 0.87 | 754 | 126 | 6.9 |
| 10 | 4 | 10,150 | 22,947 | 0.48 | 709 | 144 | 7.4 |
| 20 | 3 | 10,339 | 31,440 | 1.84 | 1,226 | 197 | 15.3 |
| 20 | 6 | 14,645 | 40,987 | 0.79 | 997 | 218 | 13.7 |

So copies give twenty servers 1.42 times the rated load and 1.30 times the searches flat out. They cost twice the memory, and twice the work of applying each write.
Ten servers with a fourth copy (`--reach 0.4`) had 7% more searches flat out and a lower p99, but no higher rated load in this one run. So they get none by default.

## The ratio at 76d1d379
A quiet 32-core EPYC without AVX-512, a build without LTO, 10M stand-in vectors and default settings. The sizes ran alternately, with one core for each server. Twenty had 120 read replicas.

    scripts/scaling --seed 603117 --seconds 20 --probe-seconds 3 --warm-up 1

| Round | Rated: the two tens | Twenty | Ratio to their mean | To the better ten | Flat out: the two tens | Twenty | Ratio |
|---|---|---|---|---|---|---|---|
| 1 | 7,264; 10,181 | 14,480 | 1.66 | 1.42 | 20,225; 21,337 | 39,628 | 1.91 |
| 2 | 8,460; 10,560 | 18,864 | 1.98 | 1.79 | 19,754; 23,267 | 41,392 | 1.92 |
| 3 | 9,763; 10,056 | not run, for lack of time | | | 21,419; 22,114 | | |

Recall was 0.984 to 0.985 on ten, and 0.987 to 0.989 on twenty. Hand-offs at the rated load were 0.48 to 0.51, and 0.52 to 0.53. So they no longer grow with the cluster.

**This does not yet show 1.7.** There are only two rounds of twenty, which differ by 30%, and holds lasted 20 s and not 60. One of the two tens was much slower in both, for a reason that we did not find, and that flatters the ratio.
Short probes often passed at rates whose holds then failed. Without copies there is only the run at 3M above: 0.94 rated and 1.47 flat out, against ten that were placed for few peers.
A search with its writes still costs about a sixth more on twenty, at 851 µs against about 730. At 3M the control thread was the largest part of that gap, so applying writes on read replicas is the next thing to make cheaper.
