# The first hold at 100M with the new search

## What each group of changes gained
[The last mistake](fallback-tail.md) was to judge in one process. So this time a cluster was measured as the work landed: 10M on ten servers, on an idle Zen 3 with only AVX2.
Each figure is the median of three runs. Rows 1 and 2 ran alternately, and so did 3 and 4. The last row is from another such machine, whose host was busy for two of its runs.

| Commit | What it adds | Flat out, a second | Servers' µs a search | Steps; hand-offs | µs an insert | p99 at 25,000 with writes |
|---|---|---|---|---|---|---|
| 8be290be | Scoring while slabs are looked up | 28,300 | 996 | 207; 0.90 | 2,160 | overloaded |
| 57c943fc | [Less slack](search-effort.md), [the beat](beat.md), [the router](router-in-levels.md), the upkeep budget | 52,400 | 518 | 122; 0.71 | 1,360 | 15.4 ms |
| 100c403d | [Cards and a Bloom filter](walk-machinery.md), notaries | 54,500 | 497 | 118; 0.72 | 1,480 | 14.0 |
| 5a5956a0 | Drivers and workers, leases at arrival, a better plan | 65,700 | 407 | 116; 0.61 | 1,380 | 9.9 |
| 108c1115 | Fewer scans and hand-offs, [linking's own baton](linking.md) | 73,100 | 348 | 126; 0.41 | 1,030 | |

Doing less work gained far more than doing it faster. We had expected the hot loop to be the largest gain, and the row that has its rewrite is the smallest.

## 100M
Ten servers restarted in 41 s, and their caches took about 70 s more to fill. Searches alone then ran at 71,400 a second and 372 µs,
with 155 steps and 0.32 hand-offs. With writes, 8 s at 30,000 a second gave a p99 of 11.9 ms, and at 35,000 of 29.7.

So we expected 27,000 to hold, and it did not. Its p99 by minute was 30, 18, 21, 21, 12, 12, 12, 12, 14 and 18 ms. The machine paused 6,538 times, and the bad minutes were mostly those in which its host took the most time from it.
The benchmark put half of the 470,000 slow searches down to bursts that such pauses caused, a quarter to the gate, and an eighth to threads that had no core.
The CPU of a search stayed between 721 and 768 µs in every minute.
A hold at 21,000 followed on the same servers, with a third as many pauses, and passed. No rate between the two was tried.

| µs for a search with its writes, in that hold | Measured | What 50,000 a second allow |
|---|---|---|
| Search threads: in walks, by the clock | 404 | |
| Search threads: the rest | 143 | |
| Control threads | 122 | |
| Linking and other threads | 65 | |
| Jobs | 19 | |
| Client and generator | 67 | |
| All | 820 | 544 |

## What stands between
1. **A walk takes three times as long here as in one process at 10M,** where it takes 130 µs, for a fifth more steps. Huge pages are not the cause: 97% of the memory had them. The largest symbols are
   `Partitions::seek`, at 3.1% of the host, and `RowQueue::prefetch`, at 2.6%. So we guess that it waits for memory: each graph has its own table of cards, and a server has twelve graphs.
   The profile is otherwise flat. One table for a server, a query that is prepared once, and interleaved searches are all still untried.
2. **A search waits 330 µs at the gate on average,** and a slow one 1.8 ms. Walks that take no lock are not built.
3. **Overload begins with only 25 of 32 cores busy in the servers.** Each server's one driver took more CPU than its three workers together.
4. **A write's p99 is over 100 ms** from about 27,000 searches a second on. The beat bought CPU with latency.
5. **The files grew by 9 GiB in twenty minutes,** so half an hour at 50,000 needs some 30 GiB beyond the import. Tombstones passed 995,000 in the second hold, and then fell to 866,000.

## The rated load at 10M then
**By the medians, the rated load is 3.7 times d7f54cc's, and the aim of 6 times is missed.** The builds ran alternately on ten warm servers,
with AVX2 and no AVX-512. During the first two runs of each, the machine often waited for its own host's cores.

    trellis cluster up --dir c --servers 10 --base-port 7700 --memory 4GiB --share-files
    trellis bench load --rows 10M --seed 270131      # once; each run then restarts the cluster
    trellis bench run --concurrency 640 --inserts 0 --deletes 0 --deadline-ms 1000 --warm-up 20 --seconds 8 --samples 2000
    trellis bench run --rate 10 --inserts 4000 --deletes 0 --seconds 6 --samples 0
    trellis bench rated --traffic skewed --from 32k --prime-seconds 1 --probe-seconds 4 --warm-up 1 --samples 2000   # d7f54cc: --from 10k

| | d7f54cc | 108c111 |
|---|---|---|
| **Rated load,** skewed, held for 60 s | 7,820, 7,464, 11,315 | **28,846, 28,011, 38,695** |
| ... p99 of a search, ms | 14.1, 14.8, 13.4 | 11.0, 10.8, 12.2 |
| ... p99 of a write, ms | 60, 63, 71 | 108, 103, 138 |
| Searches alone, flat out: searches a second | 27,726, 27,870, 35,539 | 73,140, 63,189, 84,249 |
| ... recall | 0.977, 0.976, 0.977 | 0.986, 0.985, 0.981 |
| ... servers' CPU a search, µs | 903, 910, 731 | 348, 381, 314 |
| ... client's and generator's, µs | 154, 154, 132 | 42, 43, 38 |
| ... steps; hand-offs | 81; 0.51 | 126; 0.41 |
| Inserts alone: CPU an insert over all replicas, µs | 2,330, 2,243, 1,972 | 1,026, 1,109, 970 |
| ... p99 of a batch of ten, ms | 42, 38, 28 | 54, 56, 53 |
| Import, once, in seconds | 222 | 113 |

## Half an hour, at e7a5fe8
After [less effort](even-effort.md), [a query rounded once](query-rounded-once.md), [fewer stalls](near-saturation.md) and [cheaper linking](writes-under-load.md), searches alone ran at 78,600 a second and 314 µs,
with 132 steps. Six seconds at 40,000 with writes gave a p99 of 18.7 ms, with only 21 cores busy in the servers. There was time for one long hold, and a short trial had misled us before, so it ran at 26,000.
It failed, with a p99 of 20.1 ms. The import took 29% more CPU than before, and we do not know why.
The hold's p99 by minute was 21, 26, 20, 21, 18, 14, 11, 15, 17, 9, 9, 8, 8, 8, 8, 9, 7, 4, 5, 7, 12, 14, 11, 8, 8, 10, 27, 33, 31, 24 ms. Of 46.8M searches 0.010% failed, and none was wrong.
A search's CPU time was 630 to 695 µs in most minutes, but 460 in two. We guess that the host's other tenants make the difference.

## Ten minutes, at e97e8a9e
The guess was right: [those minutes follow the host's pauses](waits-in-series.md). With each server kept to a few cores, 8 s at 38,000 gave a p99 of 9.5 ms, and at 45,000 of 10.1. At 10M, short trials
had overstated the rated load by up to a sixth, so the one hold that there was time for ran at 40,000. It passed, with a recall of 0.973, 148 of 24M partial or failed, 474 µs a search, a p99 by minute of 6.7 to 8.6 ms and 19 cores busy in the servers.
So the limit is probably higher. The two holds were hours apart, and we cannot say how much of the gain is a quieter host. The import's CPU time was back near its earlier figure.
