# The leads that three studies of searches left

Each was a suspicion with no script. The runs are on real processes, once each.

| Lead | Outcome |
|---|---|
| Topics of 10 to 40 new points had a recall of 0.948 | Not reproduced. With 100 such topics after 60,000 rows of 16 dimensions, under `cosine` on nine servers, 2,000 queries had 0.976 for wide topics and 0.994 for tight ones. |
| Filtered replies may be full without a lost partition's matches | Not reproduced. With 1 of 28 partitions lost and four filters, 213 of 2,400 replies were full, with a recall of 1.0. All but one were of a declared filter that half match. |
| Replies with no true hit in a growing collection | 1 and 0 in two runs of the case of 207, at a recall of 0.998 or more. Not traced; [219](bug-219-what-nothing-leads-to.md) can cause it. |
| One kind's walks look finished at 0.85 | The spot check of [201](bug-201-walks-stop-early.md) is for that. Not run again. |
| The recall monitor did not mend 201 | It is slow, and nothing now rests on it there. Not run again. |
| Near ties make a search partial | That is no wrong answer. But full replies did miss the best of near ties, which [219](bug-219-what-nothing-leads-to.md#near-ties) mends. |
| Words are cut at combining marks | Fixed as [210](bug-210-text-filters-break-words.md). |
| A search takes a number as a string `id` | By reading, 7 names the point "7" and no other. A unit test requires that. |
| `except` does not hold for an object | True by reading, and not changed: only strings, numbers and booleans have keys. It differs from Qdrant's local mode. |
| A count reads every point while cells change | That code was replaced for [206](bug-206-counts-beside-overwrites.md). |
| One scroll got a 503, a lookup of an alias may fail, and a stop took 5 s | None is a wrong answer. Not examined. |
