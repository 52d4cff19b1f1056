# Judging a neighbour that is on another server

*The formula was since refitted, and is scaled by a model: see [stopping.md](stopping.md#hand-offs).*

## The problem
To decide whether a hand-off is worth it, a holder must guess how good the vertices behind its
outgoing edges are, and it has neither their vectors nor their codes.

The first design put a 14-byte *sketch* of the target on every edge that crosses a partition, about
180 B a vertex. An earlier simulation that is not in this repository, at 8M vectors and recall 0.955, gave 0.73
hand-offs on 10 servers and 1.6 on 40 with sketches, against 1.6 and 3.6 with nothing known. But we
keep edges in RAM (disk-layout.md), where there is no room for sketches. So before building them we
asked how far one can get with what is known anyway.

## What is known anyway
For 10,000 queries on 10M vectors and 40 servers we dumped every *remote candidate* (an edge to a remote vertex)
that the first holder ended with, 244 a query, and which partitions held the true ten nearest. Then
we fitted a Poisson regression of a partition's count of true neighbours on the sum of its remote candidates'
weights. The score is how many partitions a query must visit, best first, to lose only 0.2 of the
1.8 neighbours that lie in partitions with remote candidates:

| A remote candidate's weight depends on | Partitions to visit |
|---|---|
| nothing: count the remote candidates | 7.08 |
| the rank of the vertex that it leaves | 6.92 |
| rank, and how many remote candidates share its target | 6.72 |
| rank, and its cell's distance beyond home's, over the spread of the 16 nearest cells | 5.71 |
| **rank, and that distance over home's distance plus the k-th result's** | **4.83** |
| rank, and that distance over the k-th result's alone | 4.71 |
| the bold row, with shared targets and remote candidates for each cell | 4.57 |
| twelve features | 4.15 |

The chosen weight is `0.115 / (1 + rank / k) × exp(-6.2 × (cell - home) / (home + kth))`. Dividing by
the k-th distance alone scores a little better here, but in few dimensions the k-th distance is tiny
beside a cell, and a boundary that runs right past the query would get no weight at all. The richer
models need the remote candidates sorted, and have more constants that fit only this data.

## The result

| Hand-offs (p99) | 10 servers | 40 servers |
|---|---|---|
| Rank only | | 1.93 (7) at recall 0.951 |
| Rank and cell, every remote candidate kept | 0.45 (2) at recall 0.962 | 1.52 (7) at recall 0.959 |

That is as few as sketches promised, at no bytes for an edge, so sketches were never built. It is not
a like-for-like race: our placement is optimised for coverage (partitioning.md), and sketches on top
of it might do better still.

## Wrong guesses
- We expected the parent's rank, and several parents agreeing on a target, to carry the signal. They
  carry almost none. The centroid does, and it is in the router that every server already has.
- We first dropped remote candidates from vertices ranked below 40, and remote candidates into partitions already searched.
  They draw the baton nowhere, but a later holder follows them for nothing. Keeping them raised
  recall from 0.9484 to 0.9563, for 1.58 hand-offs against 1.43, and grew the baton from 2.9 to 4.2 KB.
- Letting such remote candidates draw the baton *back*, at a tenth of their weight, gave 0.9583 for 1.70
  hand-offs: no better than lowering the threshold. Without it a search is sure to end, because every
  turn uses up a partition.
