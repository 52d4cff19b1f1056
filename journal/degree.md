# Why vertices keep 21 edges

## The problem

At 100M the slowest 1% of searches take seven times the usual steps. A study in one process found that 32 edges and a leaner rung cut the 99th percentile of steps by a third, and CPU by 11 to 13%.
We meant to make that the default wherever memory allowed. **It gains about what it costs, and was not kept.**

## A step is no measure of work

A step at degree 32 follows half as many edges again. A search finds a result when it follows any edge to it, so its recall goes by the codes that it scores, however they are divided into steps.

These are ten engines in one process, with the rules of 100M, 10,000 queries and [this patch](what-the-ladder-spends.patch) against 9a283a66. *Whole* is 3M rows of the stand-in, and *dense* is 3M from a few regions, as dense as at 100M.
The settings took turns every 500 queries, on a busy EPYC without AVX-512.

| Degree: slack ×; votes ×; scans | Recall; sparsest tenth | Steps; their p99 | Codes by edges; their p99 | Hand-offs | µs; their p99 |
|---|---|---|---|---|---|
| **Whole.** 21: 1; 1.2; home and far side, the old rung 2 | 0.9893; 0.984 | 142; 601 | 2,135; 9,156 | 0.70 | 282; 1,085 |
| 21: 1; 1.2; home | 0.9884; 0.982 | 142; 601 | 2,127; 9,144 | 0.66 | 254; 1,000 |
| 32: 0.8; 1.2; none | 0.9890; 0.983 | **96; 370** | **2,129; 8,425** | 0.71 | 250; 1,004 |
| **Dense.** The same three | 0.9908; 0.986 | 141; 485 | 2,180; 7,592 | 0.36 | 262; 897 |
| | 0.9902; 0.985 | 140; 485 | 2,174; 7,597 | 0.34 | 237; 847 |
| | 0.9901; 0.984 | **95; 308** | **2,191; 7,165** | 0.36 | 221; 812 |

So most of the study's saving came from [leaving out the far side](what-the-ladder-spends.md), which needs no memory. The degree itself saves 2 to 7% of the CPU, and 0 to 4% of its p99.

## On real servers

Two clusters of ten servers with one search thread each ran at the same time, on the same cores. Each had 2M rows as f16 and the rules of 100M. [The patch](degree.patch), against 383b95aa, sets the degree, and lets the environment raise the floor.
Searches were even, 96 at a time, in three runs of 8 to 12 s. Edges of degree 32 were read by the general loop, and not by the one for a single cache line.

| | Degree 21 | Degree 32 |
|---|---|---|
| At a floor of rung 2, or of the lean rung above: recall | 0.9915, 0.9900, 0.9902 | 0.9886, 0.9892, 0.9903 |
| Steps; their p99 | 140; 616 | 95; 378 |
| Search threads' user time, µs | 431, 441, 459 | 411, 408, 437 |
| The same on far busier cores, at a third of the rate | 523, 505, 454 | 429, 440, 416 |
| At the floor that each earned, rung 1 or 0: recall | 0.9853, 0.9834, 0.9850 | 0.9857, 0.9867, 0.9850 |
| Search threads' user time, µs | 369, 376, 441 | 354, 371, 408 |
| Cores for 1,470 inserts and 765 deletes a second | 2.52, 2.80, 2.63 | 2.84, 2.91, 3.04 |
| The import's CPU, s | 376 | 390 |
| Disk for a stored vector, B | 370 | 404 |

A search saves about 25 µs, with a recall that is 0.001 lower. The main job's writes, at a tenth of its rate, take about 20 µs of that back.

## The bytes

33 B more are 1 GB on each of ten servers at 100M, whose caches are just full. By arithmetic a seventh of the records would leave them, so a search would make two reads. A degree that goes by the room would therefore be 21 at 100M,
and would give smaller collections the one or two per cent above. We saw no way to find the bytes. An edge has 24 bits, of which about 11 say which of 1,750 vertices it leads to, and 32 edges in one cache line would have under 16 each.
A degree for each slab, with more edges in sparse cells, was not built: it could gain no more than degree 32 everywhere.

## Other ways to score fewer codes

These were replayed on exact distances, for 4,000 to 5,000 queries of the whole set. A result counts as found if any expanded vertex has an edge to it. Each rule was given the slack at which it misses 1%.

| Which vertices are expanded | Steps; their p99 | For the sparsest tenth alone, at 2% |
|---|---|---|
| By their scores, as now | 82; 256 | 174 |
| Also those with long edges, since a hub's edges stay near it | 81; 239 | 171 |
| Also those with many edges to them, in all | 83; 256 | 174 |
| Also those that the best 50 lead to | **69; 123** | **102** |
| The same for the best 80, without the edges from the result that is sought | 86; 246 | 173 |
| Also those in near cells, or in far ones | 95 or more | 192 or more |

The fourth row was our wrong guess. Edges mostly go both ways, so a missed result had pointed out the very vertices that lead to it. No walk knows those edges.

Skipping an edge whose target's centroid is far saved a tenth of the codes, but needed more steps. So a vertex's score says nearly all that there is to know, and a long search is long because its query has many near neighbours.
What is left is the cost of a code.
