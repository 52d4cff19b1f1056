# Finding what wins by dot product

## The problem
Cells and edges are chosen by Euclidean distance under every metric. Under the dot product, a vector five times as long as the rest is
the best result for half of all queries, and is nowhere near any of them. At 48edeca, upserting 100 such vectors took ordinary queries
from a recall of 0.99 to 0.31 (`long-100-later` in `tests/hard`).

## Options
- **The usual extra dimension**, which turns the dot product into a distance. It needs the greatest length in advance, and every code
  and cell changes when a longer vector arrives. Not built.
- **A bound on the lengths in each cell.** One long vector makes its whole cell a candidate for every query, so 100 of them draw each
  search to every server. Not built.
- **Tell every server the longest vectors' codes.** Chosen. Each partition lists its longest 64, if their squared length is 1.25 times
  its mean. Every search scores all lists, and goes only where one is good enough to be a result. With vectors of one length the lists
  are empty and cost nothing.

The lists are only hints, so a stale one cannot bring back a deleted vector. A server that has just started has none. At first it answered
in full all the same, which was wrong. Now a search goes to each partition whose list none of its holders had.
The same goes for a server that has been [paused or cut off](bug-W15-stale-long-vectors.md).

## Vectors of one length
Unit vectors are often searched by dot product, and we took that for the easy case. The held-out case `log-lines` showed that it is
not. A tight cell has a long centroid and a diffuse cell a short one. The dot product ranks the tight cells first, but a rare vector is
stored in a diffuse one. For a query that was nearly a stored vector, that vector's cell came 50th to 96th of 160.

So a search now takes the nearest cells by distance as well (`RoutingLayout::add_nearest_by_distance`).

| `log-lines`, k = 10 | By dot product alone | By both | The same data under cosine |
|---|---|---|---|
| common | 0.964 | 0.988 | 0.997 |
| rare | 0.858 | 0.979 | 0.993 |
| keywords | 0.563 | 0.760 | 0.983 |

Over the 220 kinds of query that rank by dot product, it adds no steps and 4% to the codes scanned.
[stopping.md](stopping.md) has what became of the last row.
