# Bug 228: an unlike query missed the nearest run of near-duplicates

**Found by** an independent test of recall on ten new data sets, of which eight passed.

**How it showed.** 200,000 vectors were runs of 150 that drift slowly, as a video's frames do. Random and sparse queries had recall@10 of 0.90 to 0.93 in full replies, from 256 dimensions on.
Most misses had none of the ten.

**Cause.** These searches did fall back. A fallback ended some way beyond the last cell that held any of its 30 best vertices. Here all 30 were one run, which is one observation and not
thirty. If that run was in an early cell, the scan stopped after 24 to 60 cells of 114. Yet the centroids' scores differed by only a third of what a run could gain on its centroid.

**Fix.** Each holder scores 16 vertices in each of up to 64 cells. Their deviation from their centroids says how likely each cell is to beat the last result. A fallback, or a scan
of matches, goes on until the cells that are left have no more of that chance than the target may miss (`walk/tail.rs`). The former patience is still the least that it does.

| Estimate of the deviation | `composed-04`, central, k = 1 | Thousands of codes for queries outside eight wide clusters |
|---|---|---|
| None, as before | 0.865 | 141 |
| One for 16 cells together | 0.880 | not run |
| The widest of 16 cells, for all | 1.000 | 227 |
| The same, less two standard errors | 0.995 | 153 |
| The same, from the better half of each sample | 0.920 | 144 |
| Each cell's own or that of all, from the better half | over 0.99 | 147 |

The last allows the whole of the target's misses, and the others 0.4 of them. These choices were made on these data.

**Result and cost.** See [227](bug-227-blended-queries.md). Sparse queries among such runs now scan most of the collection, where they scanned half.

**Tests.** `test_a_sparse_query_finds_its_nearest_among_runs_of_near_duplicates`, which was an expected failure.
Two tests in `effort.rs` showed that a search misses long vectors and later groups without their lists. Scans now find those anyway, so both compare at a strictness of 0.1.
