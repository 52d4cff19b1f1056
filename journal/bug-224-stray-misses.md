# One stray miss began a fallback

**Found.** A benchmark of the [recall fixes](bug-201-walks-stop-early.md), on a quiet 32-core host with ten servers of 6 GiB:
`bench load --rows 10M --seed 770123`, then `bench run --rate 20k --traffic skewed --seconds 25`. Each pair of rows is three alternating runs of 500,000 searches.

| Build | Partial or failed | p99, ms | Mean walk, µs | Server CPU a search, µs | Recall |
|---|---|---|---|---|---|
| 54b9b63d | 6, 3, 3 | about 6 | 248 to 270 | 628 | 0.972 to 0.978 |
| 561c7c9d | 2.72%, 2.95%, 2.58% | 47 to 48 | 1,000 | 1,300 | 0.97 to 0.985 |
| 54b9b63d | 8, 3, 3 | 6 to 8 | 271 to 298 | 665 to 701 | 0.975 to 0.977 |
| The fix, without its rule for small collections | 30, 40, 28 | 10 to 12 | 494 to 549 | 842 to 897 | 0.987 to 0.988 |
| 54b9b63d | 5, 3, 2 | 6 to 7 | 266 to 271 | 654 to 662 | 0.975 to 0.977 |
| The fix | 29, 26, 26 | 10 to 11 | 485 to 513 | 834 to 858 | 0.986 to 0.987 |

At 561c7c9d, 0.11% to 0.44% of writes were not saved. Searches waited 8.6 ms in queues, and 5 ms at the gate, where they had waited 0.01 ms.
At 1M, a search's CPU had only gone from 155 to 323 µs.

**Cause.** A spot check failed if over 5% of the leaders in its cells were new. A search for ten has 16 leaders, so any one miss failed it.
One search in twenty then fell back, and a fallback's length grows with the collection. These are 2,000 stand-in queries for ten, on ten servers in one process:

| Steps; codes scanned; fallbacks | 1M | 4M | 10M | Recall at 10M |
|---|---|---|---|---|
| No spot check, and no slack for late finds | 112; 489; 1 | 119; 756; 2 | 126; 419; 0 | 0.979 |
| That slack alone | 137; 487; 1 | 151; 746; 2 | 165; 1,551; 2 | 0.985 |
| Both | 136; 18,391; 88 | 150; 25,889; 107 | 165; 33,191; 106 | 0.990 |
| The fix | 139; 8,189; 1 | 153; 9,289; 2 | 168; 11,059; 3 | 0.989 |

At k = 100 and 10M, the fix takes the codes from 194,000 to 18,000.

We expected to find a step that does not yield, and found none. At 10M, one slice in 4,077 took over 1 ms of CPU, and none took 2 ms.
The servers wanted 26 of the 32 cores, so the gate probably waited for descheduled threads. It now takes about 0.1 ms.

**Fix.** What a check has found is no longer missing. So its share of misses counts only for the leaders in unscanned cells. While that estimate
is over the target's allowance, the check takes in one more near cell. With none left, the search falls back if the estimate is still too high with one miss excused.
Where a scan of everything costs no more than a walk may, any miss still begins the fallback.

**Other rules that were tried.**

| Rule | Codes at 10M | Why not |
|---|---|---|
| Scan all near cells first, and keep the old test | 33,191 | The same searches fall back. |
| Excuse no miss | 16,316 | Spot checks still fail 5, 16 and 17 times in 2,000, at the three sizes. |
| Never fall back | 10,694 | It saves almost nothing more, and leaves no remedy for a walk that has missed much. |
| Excuse one in small collections too | 11,059 | A kind in `composed-06` fell from 0.953 to 0.948, to save 1,300 codes. |

**Cost in recall.** These were run in one process, with a miss excused at every size. A row is a kind of query at one k and one filter.

| Data sets | Rows | Mean before, after | Worst before, after |
|---|---|---|---|
| Seven new ones, of 400,000 to 800,000 vectors | 30 | 0.9912, 0.9910 | 0.973, 0.973 |
| Five, with and without filters, at k of 10 and 100 | 60 | 0.9927, 0.9909 | 0.973, 0.973 |
| Nine of the set `unseen`, run after the rule was chosen | 102 | 0.9986, 0.9986 | 0.983, 0.983 |
| 32 others of `tests/hard`, most of them drawn | 342 | 0.9956, 0.9954 | 0.865, 0.865 |

Six of those last rows were under 0.95 with or without the fix: `composed-04` central (0.865 and 0.875 at k of 1 and 10, although every search falls back),
three kinds of `composed-06` at k = 1, and `normalised-02` stretched (0.946). They have passed since the fixes of [227](bug-227-blended-queries.md) and 228.
On ten real servers, with those of 230 too and 1,000 queries a row, the first has 1.000 and 0.999, and the last 1.000 and 0.995. Six kinds of `composed-06` have at least 0.981 at k = 1.

**Still open.** More searches are partial than at 54b9b63d. Every search pays for its first spot check and its wider slack, which do not grow much with the collection.
About one in a thousand still falls back at 10M, at a cost that does. Nothing larger was measured.

**Tests.** `spot_checks::a_stray_miss_begins_no_fallback_where_walks_reach_the_target`: 33 of 400 searches fell back before, and none does now, at recall 0.991 both times.
With neither recall fix it has 0.942. `spot_checks::known_issue_easy_searches_cost_no_more_than_unchecked_walks` is expected to fail. It counts the added work, not partial replies.

**The fixes of 227 and 228 made it worse.** 4c58bd0b and 54b9b63d alternated three times at 10M and 20,000 skewed searches a second. The first pair met a disturbed host: 44.7% of the new build's
searches failed, for 990 µs of CPU each, and about 7,700 of the release's 500,000. In the other two the release had 3 and 2 partial. The new build's totals were not kept, but at least 15 and 10 failed in the last seven seconds.

**With filters.** 2995d9d2 and 54b9b63d alternated three times at 10M with payloads. At 20,000 a second, 21 and 28 of 500,000 were partial, against 0 to 3. In the third run, on a disturbed host, 17% failed.
Under `scripts/filtered`, a search cost 1.5 to 4.8 times the CPU, the most for one seller. Flat out, where a late reply scores zero, the filter of 0.01% had recall 0.910, 0.932 and 0.778, against 0.988 to 0.991.
The other kinds kept 0.95, but for the far one in the third run (0.907).

## The rated load before these fixes

**By the medians, the rated load is 4.1 times d7f54cc's, and the aim of 6 times is missed.** Searches alone are 3.3 times as fast, where the aim is 5. The builds ran alternately on ten warm servers
of 6 GiB that shared no files. Each cluster was loaded once, so later runs follow the earlier ones' writes.

    trellis bench load --rows 10M --seed 190811
    trellis bench run --concurrency 640 --inserts 0 --deletes 0 --deadline-ms 1000
    trellis bench rated --traffic skewed

| | d7f54cc | 1ee3939 |
|---|---|---|
| **Rated load,** skewed, held for 60 s | 11,742, 11,742, 11,402 | **47,890, 48,645, 47,977** |
| ... recall | 0.975, 0.976, 0.975 | 0.977, 0.978, 0.977 |
| ... p50 of a search, ms | 3.9, 3.8, 3.7 | 4.1, 4.3, 4.4 |
| ... p99 | 13.9, 13.7, 13.5 | 10.8, 10.5, 12.1 |
| ... p99.9 | 18.9, 18.7, 18.7 | 26.1, 16.7, 26.1 |
| ... p99 of a write, ms | 74, 74, 70 | 63, 65, 66 |
| ... servers' CPU a search with its writes, µs | 1,637, 1,632, 1,666 | 409, 418, 430 |
| ... hand-offs | 0.55, 0.53, 0.53 | 0.49, 0.43, 0.49 |
| Holds that failed first | none | 56,341 and 52,397; none; 51,588 |
| Searches alone, even, flat out: searches a second | 27,827, 32,830, 27,390 | 96,644, 88,966, 91,400 |
| ... recall | 0.976, 0.975, 0.978 | 0.979, 0.978, 0.978 |
| ... servers' CPU a search, µs | 948, 802, 964 | 266, 295, 284 |
| ... steps | 91, 92, 92 | 118, 131, 134 |

![Latency against load, for both builds](plots/later/latency.svg)

![Throughput against recall, for both builds](plots/later/recall.svg)
