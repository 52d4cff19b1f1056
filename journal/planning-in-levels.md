# Planning in levels, and in parallel

**Problem.** Planning 100M took 73 s on 32 cores, much of it on one. The [cut](partitioning.md) weighed every partition for every cell, which
would have taken over an hour at 10B.

Variants were compared in a working copy, on one router and its sample of 64 rows a cell, one run each. *Lacking* is the share of a fresh query's
modelled neighbourhood that the best holder of its home does not hold. Times are one thread's CPU seconds on a busy host. This planner's own figures
come from `cargo run --release -p trellis-import --example plan -- ROWS SERVERS ROWS_PER_CELL`.

## The cut (e460e57d)
| 100M on 10 servers | Seconds | Lacking, once placed | After 6 greedy passes of regrouping |
|---|---|---|---|
| Every partition, all ties | 11.9 | 8.7% | 4.21% |
| Adjacent partitions, the heaviest 96 ties | 4.7 | 9.6% | 4.76% |
| And cells merged to 48 a partition first | 1.3 | 7.9% | 3.99% |
| **... to 12** | 1.1 | 7.3% | 3.89% |
| ... to 48, refining at 2.5 times the temperature | 1.3 | 8.1% | 4.36% |

Adjacent partitions alone made the cut worse. Merging more than made up for it. Merging to 4 a partition gained nothing more.

## Regrouping
It was the larger cost, at 24 s for six passes, and more passes kept gaining. It now reads a query's row once for all of a cell's choices, and weighs a
thirty-first of the cells at a time on all threads. Moves are still applied in order, so the plan does not depend on the number of threads.

| Lacking, % | 10M on 10 | 10M on 20 | 100M on 10 |
|---|---|---|---|
| The old planner | 6.48 | 13.28 | 4.21 |
| The cut merged to 48, and 6 greedy passes | 6.40 | 12.41 | 3.99 |
| ... 20 greedy passes | 6.04 | 12.14 | 3.55 |
| The cut merged to 12, and 6 annealed passes | 5.85 | 12.57 | |
| ... 40 | 5.65 | 12.09 | 3.47 |
| ... 120 | 5.54 | 12.06 | |
| ... 40, with a cohesion of 0.05 | 5.65 | 12.19 | 3.49 |
| ... 40, with a cohesion of 0.15 | 6.08 | 12.70 | |

The planner makes 24 passes, with a cohesion of 0.05. Cohesion pulls a cell towards the partition of adjacent cells. Without it a cell wanders among
partitions on the same servers. With it the home's own partition holds 60% of a neighbourhood at 100M, and not 52%, so fewer edges should cross.

100M is now planned in 25.5 s on 16 cores of a busy host. 2B on 40 servers, from 4 rows a cell, took about 13 core-minutes, where the old planner took 28.
Hand-offs were not compared on real servers for this change alone.

## Even work
The planner evens out where searches begin, but some servers are handed more batons. In the example's model, a search goes on while a tenth of its
neighbourhood is left, and each further server does half the work of the first.

| The busiest server's work over the mean, at 10M | 10 servers | 20 | 40 |
|---|---|---|---|
| Searches ignore the load | 1.053 | 1.089 | 1.134 |
| They prefer less load, at 70% | 1.004 | 1.026 | 1.058 |
| **And the client accrues each server's excess** (`routing/src/load_biases.rs`) | 1.003 | 1.012 | 1.032 |

Steering by load already did most of it. With biases for hand-offs too, on slightly different plans, the figures were 1.001, 1.004 and 1.015, and the total
work rose by under 0.1%. Servers have no biases yet. The model has no backlogs, which also steer real searches, so the real gain may be smaller.
