# Bug 230: diffuse cells hide the results, the more so on more servers (open)

**Found by** an independent test of recall on ten new data sets.

**How it showed.** 200,000 fingerprints of 256 bits were each a scaffold with three fragments. Under the cosine, queries of fragments alone had recall@10 of 0.957
in full replies on 4 servers, and 0.911 on 20. With a declared filter that was 0.893.

**Cause.** Not hand-offs: with all partitions of the layout for 20 on one server, recall was still 0.925. More servers mean more cells, here 320 for 114.
A diffuse cell has a short centroid, which is fairly near to any query, so such cells are the 16 near ones, where walks begin and spot checks look.
The median miss was in the 218th cell by its centroid's distance. By the dot product, which for unit vectors gives the mean distance of a cell's vectors, it was in the 43rd.

**The best attempt, which is not in the product.** Under the cosine, or for a unit query under `l2`, if the home's centroid is nearer than the tenth result, a finished walk scans the best cells by the dot product.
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
| The best attempt | 0.972 | 80 | 9.8 |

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
Still untried: choosing the near cells themselves by their vectors' mean distance.

**Other metrics.** Among vectors of unequal lengths a centroid does not give its cell's mean distance. The raw fingerprints need no check: on 20 servers in one process they have 0.979
under `l2` and 0.997 under `dot`. Normalised, they had 0.914 under `l2`.

**Test.** `test_a_query_of_fragments_finds_its_nearest_among_fingerprints_in_tight_cells` has 0.927 on ten servers, and is expected to fail.

[The patch](bug-230-aligned-cells.patch) of the best attempt is kept.
