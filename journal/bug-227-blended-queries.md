# Bug 227: a blend of two rows missed its nearest

**Found by** an independent test of recall on ten new data sets, of which eight passed.

**How it showed.** 200,000 vectors lay round up to 20,000 centres, with sizes by Zipf's law. The mean of two rows had recall@1 of 0.86 to 0.92 in full replies, under each metric.

**Cause.** The walk settled in the larger of the two clusters. The other row was as near, but on the opposite side of the query, where no edge led. Its cell was anywhere
from 2nd to 60th of 114 in the router's order. The spot check scanned the best-ranked cells, which were the large cluster's, and rightly found nothing missing there.

**Fix.** A search reflects the centre of its ten best vertices in the query, and scans that point's cells (`walk/far_side.rs`). For a blend, that point is about the other row,
however large the collection. If the results all lie on one side, and the reflection is in another cell, the search also falls back. Scans of matches check the far side too.
A search for fewer than ten also scans its entry cells, which held about a third of the misses in `composed-06`.

| Rule, on `identities-dot` blends at k = 1 (300 queries, four servers in one process) | Recall |
|---|---|
| Before | 0.860 |
| Two cells at the reflection of the best vertex | 0.960 |
| The same at the reflection of the ten best | 0.967 |
| With the fallback for one-sided results | 0.997 |

All but the first row had an early form of the fix of [228](bug-228-runs-of-near-duplicates.md).

**What failed.** Falling back on one-sidedness alone made a search for a stored row scan 264,000 codes. Always scanning two cells took the stand-in from 7,000 codes to 10,000.

**Result of both fixes.** A row is a kind of query at one k.

| Data | Rows | Under 0.95 before, after | Worst after |
|---|---|---|---|
| Twelve sets on which the rules were chosen, on four servers, with MiniLM sentences, `composed-04`, `composed-06` and `normalised-02` | 144 | 14, 0 | 0.970 |
| 14 drawn sets, run after that, on ten servers | 252 | 1, 0 | over 0.975 |
| Three of the twelve, grown by upserts | 54 | not run, 0 | over 0.965 |

**Cost of both,** on the 1M stand-in with ten servers in one process, before and after.

| Queries | Steps | Thousands of codes | Their p99 | Hand-offs |
|---|---|---|---|---|
| Ordinary, k = 1 | 132, 134 | 8, 16 | 26, 29 | 1.14, 1.18 |
| Ordinary, k = 10 | 131, 131 | 8, 10 | 26, 29 | 0.97, 1.02 |
| Ordinary, k = 100 | 370, 370 | 8, 10 | 21, 23 | 1.55, 1.56 |
| In sparse regions, k = 10 | 354, 355 | 20, 24 | 31, 333 | 2.86, 2.92 |
| Between two rows, k = 10 | 370, 370 | 35, 45 | 528, 655 | 2.53, 2.70 |

At 4M, 5,000 ordinary searches for ten took 144 steps both times, and 9,500 codes before and 11,500 after. Those that scanned over 200,000 codes went from 6 to 18,
and those over a million stayed at 2. Partial replies at 10M were not measured again.

**A sibling.** On ten servers, one kind of `composed-06` still had 0.915 at k = 1. Its results were scattered over 160 small cells, so spot checks held few of them.
A long walk now falls back once it has cost as much as a scan of the whole collection. That gives 0.990. The tables above were measured without this rule.

**Tests.** `test_a_long_walk_finds_its_nearest_among_many_small_cells`, and `test_a_blend_of_two_rows_finds_its_nearest_among_clusters_of_uneven_sizes`, which was an expected failure. `python -m hard run --set fifth` has more kinds.
