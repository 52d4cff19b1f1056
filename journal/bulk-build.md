# Building one graph on many servers

**Problem.** Build a single graph, with real edges between partitions, on servers that each have about
650 MB for 10M vectors and that each hold only a tenth of them. [import-speed.md](import-speed.md) has the later changes.

## Brute force between cells, not a graph search
Vamana builds by searching the graph so far. Across servers that is a baton search for every vertex,
against a graph that others are changing. Instead, each vertex is compared with *every* vertex of its
nearest cells, as 8-bit integers, eight vertices against sixteen at a time. A builder fetches those cells'
codes from their builders in waves, and forgets them. The stages share nothing but messages, and the graph
does not depend on the order in which rows arrive. Plain Vamana was not built for comparison.

At 10M that is 76 cells for each vertex, and the kernel is 47% of the servers' CPU. Carrying codes and rows
between servers is about 9%, so fetching a cell again for each partition that needs it was left alone at that size.

## Which edges
`cargo run --release -p trellis-import --example quality -- DIR` builds in one process, then walks with
exact distances from the best of the query's home cell. The figure is vertices expanded for recall@10
0.95, on 1M stand-in vectors with degree 28. Each row changes one thing.

| Variant | Expanded |
|---|---|
| **Prune with alpha² 1.0, then 1.2, then 1.44; 64 candidates; edges back to each vertex's best 16** | 29.6 |
| No pruning: the 28 nearest | 38.0 |
| One pass at alpha² 1.44, as usual in Vamana | 33.6 |
| Start at alpha² 1.2 | 30.3 |
| Edges back only where there is room | 38.6 |
| Keep 20, 8 or 0 of a vertex's own edges before those offered, not 14 | 29.8, 29.6, 29.6 |
| Offer edges back for all 28, keeping 8 | 29.0 |
| 48 or 96 candidates | 30.3, 29.2 |
| 16 or 48 cells, not 32 | 30.2, 29.2 |

Edges back matter most, and they are merged by rank alone, so no second round of fetching and pruning is
needed. Offering all 28 would gain 2%, for 75% more of the second largest temporary file.

## How many cells
At 10M (5,714 cells), the share of a query's 40 nearest that lie in its nearest cells:

| Cells | 16 | 32 | 64 | 128 |
|---|---|---|---|---|
| As the router ranks them | 0.854 | 0.912 | 0.943 | 0.954 |
| Ranked exactly | 0.865 | 0.930 | 0.971 | 0.991 |

The router looks into too few groups to be right about the tail, so the build ranks centroids with its own
kernel. Choosing cells by the distance to their boundary was worse: 0.939 from 47 cells, against 0.958
from the nearest 48.

| Other cells visited, at 10M | Expanded for 0.95 | for 0.98 | CPU, with the walks |
|---|---|---|---|
| 24 | 46.0 | 90.2 | 1,457 s |
| **75**, the square root of the number of cells | 43.3 | 84.2 | 2,291 s |

An import happens once and searches go on, so 6% fewer steps is worth 57% more CPU.

## At 100M, fetching cost more than comparing
With 57,142 cells, the 128 that each vertex visits are spread over thousands, and most of those are wanted by only a
few vertices of a batch. On 20 VMs each builder sent 73 GB in all, for the 2 GB of rows that it held. The waves were
500 MB, so every visit read its cell from memory, and a builder fetched and compared by turns.

Now a cell's vertices visit another only if that is worth a fixed cost of fetching it (`link/visit_plan.rs`). Waves are
16 MB, and the next is fetched during the comparing. A vertex is rounded to the kernel's form once for a visit, not twice.

| 100M on 20 VMs of 4 cores, one run each | Linking | Sent by one server, all stages |
|---|---|---|
| Before (a955399) | 592 s | 73 GB |
| After (7e7f7ea) | 464 s | 33 GB |

The degree fell from 28 to 21 between the two, and other tenants took some of the cores. The kernel is now half of
the CPU. The edges are as good: at 7M, `quality` gives 55.6 expansions for recall 0.95 and 108.6 for 0.98, against
55.1 and 108.7 when no visit is left out. That comparison was not repeated at 100M.

## A failure: clumps with no way out
Searches start in the query's own cell, so long edges seemed needless, and the stand-in agreed. But with
100 clumps of 150 vectors, all 64 candidates of a vertex are in its own clump. Queries between the clumps
had recall 0.28 at a beam of 400, and 0.31 under the dot product. Now each vertex also keeps its nearest
few of a 1-in-64 sample, and has six edges past the first jump in their distances (`link/candidates.rs`).
The same test gives 0.94 and 0.98. The stand-in went from 29.8 expansions to 30.0.

Exact duplicates are the extreme case. Only the first of them is linked, and the rest hang from it in a chain.

## Packing blocks
Each cell's slots are ordered so that vertices which are read together share a block of ten (`pack.rs`).
At 1M a top 10 lies in 8.55 blocks instead of 9.93, and at 10M in 8.94. The gain is small because only a
third of the neighbours are in the query's own cell at all.

## On real processes
`trellis import` of 10M stand-in vectors, replicas sharing files, one run each. The first two were before
clumps were handled, which added 5% to the CPU at 1M.

| Servers, `--memory` | CPU of all servers | Highest resident size | Disk at its peak, and after |
|---|---|---|---|
| 10, 650 MB | 2,625 s | 613 MB | 7.4 GB, 5.9 GB |
| 40, 365 MB | 2,767 s | 337 MB | 7.1 GB, 5.9 GB |
| 1, 2 GiB, as f16 | 2,531 s | 2,025 MB | 5.7 GB, 4.0 GB |

**These runs give no fair wall time.** Other work kept the host's load between 50 and 230 on 32 cores, and
a build runs at low priority, so they took 443, 270 and 753 s. Their CPU is 79 to 86 s of all 32 cores, and
planning, much of which uses one core, took 21 to 26 s under that load.

On the quiet host, `trellis bench load --rows 10M` into 10 servers took **152 s** with 690 MB each, and 136 s with 4 GiB.

## Calibration
1,500 rows serve as queries, each hidden from its own search. They measured 0.960 on 10 servers and 0.961
on 40, where 10,000 unseen queries then gave 0.967 and 0.968. Probably the hidden vertex leaves a hole,
since its neighbours pruned edges that it covered. The error is on the safe side, and was left.

## Limits
- Builders are served by the search threads' connections, so an import's traffic competes with searches of
  other collections. How much it slows them has not been measured.
- A cell is sealed in memory, so millions of copies of one vector would overdraw the budget.
- Without AVX2 the kernel is plain Rust. That has not been timed.
