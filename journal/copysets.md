# Fewer pairs of servers share a partition

## The problem

Two servers that die together take a majority if they share any partition. Placement maximised how much of a query's neighbourhood one server holds, and ignored pairs. In a plan for 40 servers with 520 partitions,
which is the shape of two billion vectors, over 80% of all pairs shared one.

## Options

The annealing got a cost for each pair that shares a partition, in units of one partition's share of all neighbourhoods. Each plan below has the same router of 6,000 cells, over 3M stand-in vectors. "Further" is how many more servers
than the best one hold a query's ten true neighbours, over 3,000 queries. It stands in for hand-offs, which were not measured on running clusters. Each figure is from one plan, and nearby costs differ by about 3% from chance alone.

Each cell has the share of pairs, and the further servers.

| Cost | 40 servers, 520 partitions | The same in three zones | 40, 160 | 20, 80 | 10, 40 |
|---|---|---|---|---|---|
| 0 | 81%, 0.92 | 62%, 0.97 | 41%, 0.85 | 68%, 0.57 | 91%, 0.32 |
| 0.012 | 70%, 0.93 | 57%, 0.97 | 31%, 0.83 | 56%, 0.56 | 96%, 0.33 |
| 0.025 | 61%, 0.94 | 50%, 0.96 | 24%, 0.88 | 47%, 0.57 | 82%, 0.31 |
| 0.05 | 50%, 0.97 | 47%, 1.00 | 20%, 0.94 | 36%, 0.62 | 71%, 0.33 |
| 0.1 | 40%, 1.09 | 40%, 1.04 | 15%, 1.12 | 27%, 0.74 | 64%, 0.32 |
| 10 | 10%, 1.34 | 29%, 1.21 | 10%, 1.23 | 21%, 0.79 | 44%, 0.38 |

## The choice

The cost is 0.004 times the partitions to a server, which is at the knee of both curves for 40 servers. So it is about 0.05 for 520 partitions: **50% of pairs instead of 81%, for 6% more further servers.**

To make a lost majority *rare* would take 45% more further servers for every search. And it would not reduce the expected loss: every partition still has three pairs, so the fewer pairs there are, the more partitions each takes down.
Zones are the remedy for deaths that have one cause.

Clusters of up to ten servers are exempt. At first those of twenty were too, for fear of hand-offs. But [fewer pairs also send fewer packets](bug-A5-scaling.md#fewer-peers).

Only imports and rebalancing use the cost. A rebuild after a death still picks the emptiest server, so it adds pairs.
