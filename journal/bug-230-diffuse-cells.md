# Bug 230: diffuse cells hide the results, the more so on more servers

**Found by** an independent test of recall on ten new data sets.

**How it showed.** 200,000 fingerprints of 256 bits were each a scaffold with three fragments. Under the cosine, queries of fragments alone had recall@10 of 0.957
in full replies on 4 servers, and 0.911 on 20. With a declared filter that was 0.893.

**Cause.** Not hand-offs: with all partitions of the layout for 20 on one server, recall was still 0.925. More servers mean more cells, here 320 for 114.
A diffuse cell has a short centroid, which is fairly near to any query, so such cells are the 16 near ones, where walks begin and spot checks look.
The median miss was in the 218th cell by its centroid's distance. By the dot product, which for unit vectors gives the mean distance of a cell's vectors, it was in the 43rd.

At 800,000 rows it was worse, and `dot` had it too. Many misses were far down both orders, so no choice of a few cells would have found them.

## The fix

A query is *among diffuse cells* if three of its four entry cells have centroids that are nearer than its fifth result (`walk/diffuse.rs`). That needs no unit lengths. Under `dot` the query is given that result's length first.
Such a search falls back on either of two signs:

- All 16 near centroids are that near.
- One of its 30 best vertices, to which fewer edges than usual have led, is beyond the near cells, in a cell that the query's *residual* points away from. The residual is the query minus the nearest centroid.

Under `l2` and `cosine`, its fallback also takes every other cell from the order along the residual. No format changes. There is no new number, but the conditions were chosen among those below, on these data.

| Queries for ten, in one process on ten servers | Recall before, after | Steps | Thousands of codes | Hand-offs |
|---|---|---|---|---|
| Fragments, 200,000 rows, 20 servers | 0.899, 0.980 | 413, 224 | 48, 154 | 7.3, 9.7 |
| Whole fingerprints there | 0.964, 0.990 | 305, 209 | 62, 106 | 6.6, 7.0 |
| Fragments, 800,000 rows | 0.877, 0.968 | 390, 260 | 196, 507 | 3.4, 4.5 |
| The same with a 10% filter | 0.919, 0.969 | 466, 342 | 33, 55 | 4.6, 5.0 |
| The same under `dot`, unfiltered | 0.934, 0.973 | 344, 269 | 340, 519 | 3.7, 4.6 |
| `joined-embeddings`, second | 0.885, 0.977 | 266, 253 | 308, 378 | 3.4, 4.3 |
| `words-cosine`, rare | 0.999, 0.999 | 423, 352 | 91, 120 | 3.1, 3.2 |
| The stand-in, 16,000 rows | 0.996, 0.996 | 84, 84 | 0.67, 0.83 | 1.69, 1.72 |
| The stand-in, 1M rows, 2,000 queries | 0.995, 0.995 | 131, 131 | 9.801, 9.801 | 1.02, 1.02 |

**Cost.** The stand-in at 1M pays only for the test, which measures 16 centroids. So did 5,000 searches at 4M, even without the condition on edges. Most fragment queries now scan most of the collection, so in a large one they need more than the default deadline.
Neither 10M rows nor throughput was measured.

**Other rules that were tried.** Recall is that of 300 fragment queries among 800,000 rows. Codes are those of ordinary searches of the 1M stand-in, which scanned 9,800 before.

| Rule | Recall | Codes | Why not |
|---|---|---|---|
| The earlier attempt below, for any `l2` data | 0.931 | 12,400 | A check of bounded size covers less as the collection grows. |
| Fall back if a best vertex's centroid scores worse than the mean one | 0.933 | 10,100 | Too few walks find such a vertex. |
| That, and scan those of the best 16 cells by mean distance that the holder has | 0.946 | 11,400 | |
| The fix's second sign, if one centroid is nearer than the best result | 0.948 | 9,900 | |
| If one is nearer than the fifth | 0.976 | 10,900 | Beside a lost partition, 499 of 3,725 searches were partial without need. The test allows 186. |
| Both signs, if the mean of four is nearer | 0.974 | 9,800 | 200 were. |
| The fix without its condition on edges | 0.969 | | 190 were. The fix itself is only just within the limit. |

**New data.** Three sets of `python -m hard run --set sixth` were written once the second sign was chosen. `joined-embeddings` failed, which led to the first sign.
Three more were written after that, and only the condition on edges came later. Of their 27 rows, 25 pass. The other two are [bug 231](bug-231-results-left-on-other-servers.md), and failed before too.

**Test.** `test_a_query_of_fragments_finds_its_nearest_among_fingerprints_in_tight_cells`, which was an expected failure.

## An earlier attempt

Under the cosine, or for a unit query under `l2`, if the home's centroid is nearer than the tenth result, a finished walk scans the best cells by the dot product.
It takes as many as cost what the walk has, so that smaller cells do not shrink the check, and at least a fallback's least patience. It skips cells whose borders are far,
as a fallback does. What it finds does not count against the spot check. There is no new constant, but the rule was chosen on these data.

| Rule (600 fragment queries for ten, 20 servers in one process) | Recall | Thousands of codes | Hand-offs |
|---|---|---|---|
| Before | 0.920 | 44 | 6.6 |
| Votes count 1,000 times, also for searched partitions, and candidates are kept ten times as far | 0.932 | 45 | 15.0 |
| The spot check excuses no miss | 0.920 | 45 | 6.6 |
| Late finds are judged over all holders' steps | 0.926 | 56 | 6.9 |
| Half as much slack again | 0.940 | 59 | 7.4 |
| Seeds in every cell of each holder | 0.931 | 45 | 6.6 |
| A fallback if all near centroids beat the last result | 0.964 | 118 | 8.1 |
| The best 16 cells by the dot product | 0.943 | 50 | 7.0 |
| As many as the walk has cost, but only on its holders | 0.957 | 75 | 6.8 |
| The attempt | 0.972 | 80 | 9.8 |

**Its result.** In one process, 4, 10 and 20 servers have 0.982, 0.974 and 0.972. The finder's script on 20 real servers has 0.967 with no filter, 0.962 with the declared one
and 0.985 with the undeclared one, on 1,000 queries each.

**Its cost,** under the cosine on ten servers in one process, before and after.

| Queries for ten | Thousands of codes | Their p99 | Hand-offs | Fallbacks |
|---|---|---|---|---|
| 2,000 on the 1M stand-in | 9, 11 | 27, 63 | 0.91, 0.95 | 11, 11 |
| 600 whole fingerprints | 54, 73 | 200, 200 | 2.95, 3.74 | 143, 145 |
| 600 of fragments | 54, 86 | 200, 200 | 3.15, 4.38 | 129, 130 |

Judging by the last result, and not the tenth, took the stand-in's searches for 100 from 9,000 codes to 53,000. With the tenth they scan 12,000.

**Why it was not kept.** Ordinary searches set it off too. Six tests of `searches` failed: beside a lost partition, 2,012 of 3,725 searches that did not need it were partial.
Confining it to the cosine passes them, but only because they use `l2`. Sparing the queries that the trigger counts as ordinary still failed four.
Requiring that 5 of the best 16 cells by the dot product are not near cells passed all six, with recall 0.959, and requiring 9 gave 0.949. That is a fitted constant with little margin.

[Its patch](bug-230-aligned-cells.patch) is kept.
