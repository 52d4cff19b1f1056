# Hand-offs that add no result

## The problem

Hand-offs grow with the number of servers, and half or more of them add nothing to the reply. We looked for what tells those apart beforehand.
**The best estimate that we found spares 9 to 13% of them at the same mean recall, and 0 to 9% at the same recall in the sparsest tenth. It costs more CPU than they do, so it was not kept.**
Only [a wider margin for cached records](#what-was-kept) was.

That design is in [exact-votes.patch](exact-votes.patch), against 2d2ea37d, where it passes the search crate's tests. [exact-votes-lab.patch](exact-votes-lab.patch), against 9a283a66, has the `lab` example and every variant's switch.
The scripts that fitted models to its dumps were not kept.

## How many there are

One graph of 4M stand-in vectors, in one process, is planned again for each number of servers. There are 10,000 new queries, k is 10, and the rung is pinned. A hand-off is *vain* if its server holds no hit of the reply that earlier holders lacked.
Six and nine copies are what [standing read replicas](standing-replicas.md) give where memory allows.

    CASES=FOLDER cargo run --release -p trellis-search --example lab -- s4 10-0,20-0,20-6,40-0,40-12 o=1,r=1/3

| Servers; copies | Rung 1: hand-offs (p99) | Vain | Miss; sparsest tenth, % | Rung 3: hand-offs (p99) | Vain | Miss; sparsest tenth, % |
|---|---|---|---|---|---|---|
| 10; 3 | 0.58 (3) | 48% | 1.22; 2.21 | 1.10 (4) | 69% | 0.48; 1.20 |
| 20; 3 | 1.26 (6) | 53% | 1.51; 2.48 | 2.24 (8) | 71% | 0.56; 1.43 |
| 20; 6 | 0.50 (3) | 52% | 1.22; 2.07 | 1.00 (4) | 72% | 0.50; 1.11 |
| 40; 3 | 2.15 (11) | 60% | 1.81; 2.94 | 3.86 (14) | 76% | 0.63; 1.46 |
| 40; 9 | 0.68 (4) | 52% | 1.30; 2.29 | 1.37 (6) | 73% | 0.48; 1.11 |

So with their copies, twenty servers make fewer hand-offs than ten, and forty a sixth to a quarter more. With no memory for copies, they make 2.2 and 3.7 times as many.
Votes cause 94% or more of these hand-offs. Entry cells, required cells and checks cause the rest.

Other data can be far worse, because of checks and not of votes. On forty servers with three copies, at rung 1, 336,000 GloVe words make 10.3 hand-offs, 6.1 of them in checks. 396,000 stand-in vectors of varied lengths make 17 under the dot product, nearly all in checks.
A check scans 64 cells wherever they are, and those collections have only about 200.

## What tells them apart

We dumped every candidate of every decision, and fitted each partition's count of missing true neighbours to them, on the stand-in and five sets of `tests/hard`. Four things mattered.

- **The counts of edges are wrong.** The walk's filter keeps one count for each word, so a candidate inherits that of any vertex in its word. 22% or more of the candidates with one edge seem to have several, and votes go by the square.
- **Edges from the best 30 vertices** say more than others do.
- **The open side.** If the best vertices so far lie on one side of the query, what is missing lies on the other. Their cells' centroids show most of that, so any holder can tell, with nothing more in the baton.
- **The centroid's weight** should follow how much the near centroids differ, by a power of about 0.6.

An edge's place in its list, a cell's size, its number of candidates and the share of edges that leave the server added little. A cell's radius added about 3%, and the router lacks it.

## What that gave

| Rung 1: hand-offs; miss; sparsest tenth | As it is | The patch | With 1.25 to 1.3 times its votes |
|---|---|---|---|
| 10; 3 | 0.584; 1.22; 2.21 | 0.531; 1.22; 2.36 | 0.585; 1.10; 2.14 |
| 20; 3 | 1.260; 1.51; 2.48 | 1.136; 1.52; 2.65 | 1.258; 1.31; 2.41 |
| 20; 6 | 0.502; 1.22; 2.07 | 0.445; 1.24; 2.17 | 0.505; 1.09; 1.92 |
| 40; 3 | 2.146; 1.81; 2.94 | 1.860; 1.86; 3.21 | 2.031; 1.62; 2.80 |
| 40; 9 | 0.678; 1.30; 2.29 | 0.593; 1.35; 2.55 | 0.673; 1.18; 2.29 |

The sparsest tenth is 1,000 queries, so differences of 0.1 there are noise. Other data gained more from an earlier form of the patch. On forty servers, `embedded-01` missed 0.88% in place of 1.40, for 5% more hand-offs.
`uniform-12-large` missed 0.94% in place of 1.19, with 11% fewer, and the words made 10% fewer at about the same recall.

**Exact counts take a second pass over the walk's edges,** and more candidates are kept. With both builds on one core of a busy host, and 1.15 times the votes, a search on ten servers took 434 and 422 µs against 371 and 342.
On forty it took 740 and 813 against 548 and 705. An earlier form, with a weaker hash, added only about 20 µs on ten. But the 0.02 hand-offs that are spared there cost real servers 4 µs, and the 0.18 on forty about 36.

Each part, as a share of the present hand-offs at equal recall. Here the sparsest tenth counts 0.4 times what the mean does, and steps and bytes are charged. Each figure is the best of two to ten settings, so it flatters a little.

| | 10 servers | 40 | `embedded-01`, 40 | `uniform-12-large`, 10 |
|---|---|---|---|---|
| New constants and the open side, with the filter's counts | 0.96 | 0.94 | 0.81 | 0.89 |
| ... and exact counts of the best vertices' edges only | 0.95 | 0.91 | 0.80 | 0.85 |
| ... and of all edges | 0.93 | 0.85 | 0.82 | 0.85 |

The first row needs no second pass, and about 4 µs for the open side. That is what it spares on ten servers, so it was not kept either. It is the place to start if hand-offs come to cost much more, as on a slow network.

## What else lost

| Idea | Result |
|---|---|
| Go to the server with the most gain, whether or not it has the best partition | Under 1% fewer. |
| Judge by that server's gain and not by the total, or by their geometric mean | 1 to 2% fewer at the same mean recall, and the sparsest pay for it. The patch has the latter. |
| Regroup the cells again: for the queries that are nearly covered, hotter and four times as long, or with no cohesion. Or let a neighbourhood's shares decay half as fast. | 0.57 to 0.61 on ten and 2.15 to 2.21 on forty, where three seeds of today's plan give 0.58 to 0.61 and 2.15 to 2.19. |
| More slack for later holders, 1.5 for 1.2 | On ten it takes the sparsest tenth's miss from 2.15% to 1.68 for 12 steps, and the mean by 0.09. With fewer votes that is about even in CPU. |

## What was kept

A record in the cache was read if it was within 1.4 standard deviations of the last result, and is now read within the whole margin of 2.0. Reads from disk are as they were.

| Margin for cached records, rung 1 | Records | Miss on ten servers, % | On forty |
|---|---|---|---|
| 1.4 | 15.8 | 1.216 | 1.811 |
| **2.0** | 17.0 | **1.102** | **1.721** |
| 2.5 | 18.7 | 1.081 | 1.707 |
| 3.0 | 20.5 | 1.074 | 1.702 |

Votes would need a tenth more hand-offs on ten servers to find as much. They were not lowered in return, since a server whose cache is cold gains nothing.
On the three other sets, searches for ten missed 0.05 to 0.15 points less, for 0.5 to 1.8 more records. Those for one are unchanged, and those for 100 read at most 1.4% more.

## Wrong guesses

- **That the fits would hold in a real search.** Taking each decision alone, they promised 15% fewer on ten servers and 35% on forty. But that counts one missing result again at each decision, and ignores the sparsest tenth.
- **That wrong counts only waste hand-offs.** A long walk fills the filter, so they give sparse queries more votes, which those need. With exact counts, votes had to grow in proportion to the steps, and not with their root.
- That sparse queries miss for want of hand-offs. With 30 times the votes, the sparsest tenth still misses 1.55% of 2.15.

## What stands in the way

A hand-off at the threshold finds about 0.15 results, and nothing that a holder knows says which will. Only a remote vertex's code could, and there is no memory for that. Copies of whole partitions remain the one large remedy: nine spare forty servers two thirds of their hand-offs.
