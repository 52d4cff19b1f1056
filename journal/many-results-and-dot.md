# Overshooting the target: many results, and the dot product

## The problem
The three worst cells of [the width table](width.md) had a recall of over 0.99. Figures here are counts from the `hard` example, with 150 to 200 queries of each kind.

## Many results
The slack fell as k^-0.25, and k = 100 missed half as much as k = 10. With 4M stand-in vectors on twenty servers, and the hand-off threshold of 10M:

| Slack at k = 100 | Recall; of the sparsest twentieth | Steps | Hand-offs |
|---|---|---|---|
| As it was | 0.988; 0.984 | 443 | 1.91 |
| 0.7 times | 0.979; 0.967 | 326 | 1.52 |
| 0.6 times, and 200 of the best are kept, not 300 | 0.974; 0.955 | 276 | 1.35 |

At k = 10 the sparsest have 0.970, so we chose k^-0.38, which is 0.74 times. That took `flat-clusters-l2` `central` from 0.957 to 0.943. Its results are *scattered*: even the last near centroid
beats them. Such walks keep the old slack, and it has 0.958. At 1M on ten servers, k = 100 now takes 305 steps instead of 388, and k = 1,000 takes 1,689 instead of 2,147.

A higher hand-off threshold for many results took [midpoints in few dimensions](few-dimensions.md) to 0.93, and was dropped.
In servers at k = 1,000, the visited filter was the largest symbol, at 9%. It is now half the size, and prefetched. That was not timed.

## The dot product: a gain that was taken back
With lengths that vary by a tenth, the far sign fires for 85% of ordinary queries, because the longest leader sets the scale. At 1M:

| | Recall | Steps | Codes scanned | µs, on a busy host |
|---|---|---|---|---|
| As it is | 0.998 | 199 | 192,000 | 1,819 |
| A query that is not far by its results' own lengths must be 1.6 times as far | 0.992 | 352 | 39,000 | 938 |
| ... and the scale is half way between the mean length and the greatest | 0.984 | 267 | 17,000 | 552 |
| The scale is by the mean length | 0.964 | 178 | 10,000 | 352 |

The second row kept 0.989 or more on 45 kinds of `tests/hard`. But it failed `scattered_rows_are_found_under_the_dot_product_though_they_fill_many_cells`, whose lengths
differ through a common offset. We saw no guard that would hold for smaller offsets too, so it was removed. It is in commit 9bedef3e.

## A miss that this work found
Of eighteen newly drawn cases, `drawn-214` `central` had 0.949 at k = 10 and 0.926 at k = 100, under the old rules too. Its walks reached only ten of their sixteen near cells. The island sign compares those with the home,
which was much nearer than the results. Now any unreached near cell is scanned whose centroid is within 0.2 scales of the last result, except under the dot product. Both have 0.989, and 141 kinds take 0.5% more work.

## All of it together
With the rules of this page, [worn-graphs.md](worn-graphs.md) and few-dimensions.md, 73 imported cases ran on ten servers.

| 290 kinds, 200 queries each | k = 1 | k = 10 | k = 100 |
|---|---|---|---|
| Least recall | 0.985 | 0.980 | 0.958 |
| Kinds in which over 0.5% of searches score under a half | 4 | 1 | 0 |

Graphs grown by upserts were not run again, nor were most of the largest cases.
