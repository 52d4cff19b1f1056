# Better and cheaper edges from inserts

## The problem
A graph grown by inserts took half as many steps again as an imported one, for the same recall in its sparsest tenth. Exact copies could be left with no
edges into them until the orphan search came by. And pruning, links and back-edges took 240 µs of CPU for each insert, over three replicas.

## Demoting hubs
A vertex in a dense spot is among the nearest of many others, and takes the edges that vertices in sparse spots need. So an edge ranks by its squared
length less a share of its target's [radius](slabs-of-format-7.md). The leader measures the radius anew with every back-edge that it plans, and the plan carries it.

`cargo run --release -p trellis-import --example churn -- base.fbin --live 300000 --turnovers 1` gives the steps and codes at which the sparsest tenth of
10,000 queries reaches 0.95, in 12 partitions. The import takes 52 and 853. One run each, so 3% means little.

| Share in the prune, and in back-edges | Grown from nothing | Replaced once | Adoptions for each insert |
|---|---|---|---|
| 0, 0 | 78.3 / 1,137 | 69.0 / 983 | 0.024 |
| 0.8, 0 | 75.0 / 1,094 | 71.4 / 987 | 0.022 |
| 0.5, 0.5 | 68.5 / 1,019 | 66.7 / 939 | 0.016 |
| **0.8, 0.8** | 68.5 / 1,021 | 69.2 / 962 | 0.014 |

It saves a grown graph 13% of its steps, and a replaced one nothing that shows. Most of the gain is in the back-edges, which we had hoped to leave alone. The two shares
tie, and 0.8 is a C++ prototype's. That prototype gained 20% of the codes, but it could measure all of a vertex's edges, and here 40% lead to other partitions.
**A grown graph still takes 1.3 times an import's steps.**

## Rings of copies
An edge to one copy covers every edge to another, so a full vertex refuses them. A new copy is now spliced into an edge between two earlier ones, as its `Link` is
applied. Planning that on the leader would not do, since many copies are linked at once and would all plan to take the same edge. An edge to a copy covers nothing and is
not evicted. Copies are those with equal codes, so copies under different anchors form rings of their own. Deleting a member opens its ring, and the orphan search remains the backstop.

## The cost
The leader now plans the two back-edges that a `Link` adds at once, which every replica used to do. A replica still plans for itself when it replays an old log, when the nearest
neighbours have gone, or when 4,096 offers wait. It then keeps to the old rules, so that old logs have their old effect.

The `access` example links 2,000 vertices into 10M, with cold caches and every step on one thread. Three runs on a busy 32-core EPYC, at a load average near 100:

| µs for each insert | | Who pays |
|---|---|---|
| Pruning 96 candidates | 17, 16, 16 | the leader |
| Planning 21 back-edges | 58, 59, 54 | the leaders |
| Linking | 4.6, 4.7, 4.4 | each replica |
| Splicing | 13, 12, 12 | each replica |

That comes to about 125 µs. The 240 was measured on real servers, with their locks and logs, so the two do not compare, and no gain is claimed.

- **Eight distances at once gained little.** In `churn` at 100,000, run side by side, pruning went from 15.9 to 14.9 µs and from 31.8 to 26.9, and planning from 37 to 41 and from 71 to 66, for the same graph.
  The guess was that horizontal sums were most of the cost. But a batch also measures pairs that the one-by-one loop skips, and sorting, lookups and decoding weigh as much.
- **The compiler cannot be trusted with that kernel.** Written with plain arrays it folded two lanes at a time, and after a small edit it went wholly scalar: 85 µs a prune.
- By arithmetic, an insert's plans need some 700 cache misses and 2,000 distances, or 15 µs. To get near that, the 21 plans of one insert should share their lookups and decoded points.
