# Narrow filters missed the few rows that share a part with the query

**Found.** An independent check searched 500,000 rows, each a strong centre plus a weak part, for a part alone, under a random filter of 2 to 5%. Full replies had recall 0.90 at k = 10 and 0.86 to 0.93 at k = 1.
The first was a day-old regression. At k = 1 the older rule had only 0.93 to 0.97 too.

**Cause.** About six matches have the query's part, and they may be in any cell. If the first cells have none, the best vertices are noise, which lies in the nearest cells, and the horizon closes.
The regression let a search for ten ignore the farthest of its best twenty. Only searches for twenty or more now ignore any.

**Fix.** Nothing that such a scan has seen shows what it lacks, so it goes by the *contrast*: how much worse most centroids score than the home's, as a share of the last result's distance.
Under 0.55 a scan takes rung 7, unless trials of scans with its signs have proved a lower one than the usual. Trials can also raise any scan.

| A sign that was tried, from its 1st to its 99th percentile | These queries | The stand-in's | GloVe's |
|---|---|---|---|
| The distance to the nearest centroid, over the cells' radius | under 2 | | |
| The same, over the results' own radius | 0.6 to 1.7 | 0.4 to 1.2 | 0.3 to 0.8 |
| **The contrast** | 0.2 to 0.6 | 0.5 to 3.2 | 0.2 to 1.3 |

| Recall in process, over two weights of the part and 500 queries | k = 1 | k = 10 |
|---|---|---|
| The older rule, at 5%; at 2% | 0.945; 0.927 | 0.976; 0.977 |
| Rung 4 | 0.942; 0.926 | 0.966; 0.973 |
| With the fix | 1.000; 1.000 | 1.000; 1.000 |

**Cost.** Most scans of word vectors count as faint, and go farther until they have been tried. Collections of over 500,000 such rows are untried, and there rung 7 is a smaller part of the whole.

**Test.** `a_scan_finds_the_few_matches_that_share_only_a_part_with_the_query`, and the case `centres-and-parts` with `examples/hard --filters`.
