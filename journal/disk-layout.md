# What RAM holds, and what a read fetches

## The problem
With memory held to a quarter of the index, the disk sets the rate. Our host does about 100,000
random reads a second, whatever asks for them, so a search that reads 50 blocks caps the host at
2,000 searches a second. DiskANN's layout, a vertex's edges beside its vector, reads one block for
each vertex that it expands, and each read has to finish before the walk knows what to read next.

## Options
On 10M stand-in vectors a search for recall 0.96 to 0.97 expands 54 to 58 vertices and needs the
exact distance of 14 to 15 (`examples/handoffs.rs` in `crates/search` counts both).

| Layout | Records a search needs | Rounds of reads | RAM for a vector |
|---|---|---|---|
| Edges beside the vector, codes in RAM | one for each expansion: 54 to 58 | one for each few expansions | 64 B |
| **Codes and edges in RAM, vectors alone on disk** | 14 to 15 | two on each server | 130 B |

The first was not built: its count follows from the walk's. The question was whether the second fits.
A replica takes 566 B a vector on disk as f32, so a quarter is 141 B, and the
[ssd profile](../docs/benchmarks.md) adds 256 MiB.
Edges as plain addresses would take 8 B each. But the vertices of a slab lie close together, and point
into only a few hundred other slabs, so an edge is 12 bits into the slab's list of those and 12
bits of index. A vertex is then one 64-byte row (code, state, where its record is), a second cache line of 21
edges and their number, and a 2-byte fingerprint.

## The degree
`baseline` has 28 edges, and 150 B a vector against an allowance of 147. That eats into the fixed
256 MiB, and on 20 VMs holding 100M, servers refused 42% of writes for lack of memory. With 21 (from f8340c1):

| Degree | RAM | Left of the quarter | Recall, steps at 10M | Recall, steps at 100M |
|---|---|---|---|---|
| 28 | 150 B | -3 B | 0.9705, 65 | 0.972, 103 |
| **21** | 130 B | 11 B | 0.9693, 82 | 0.961, 112 |

A quarter more steps, each a quarter smaller, score about as many codes. An insert has fewer back-edges
to place. And what is saved goes to the cache, where 10 MB of a server with 3M vectors is about 3% of its
reads ([record-cache.md](record-cache.md)). The price is paid on data with no structure, where the
beam has to be far wider ([other-data.md](other-data.md)).

## What else it buys
- Linking, back-edges, repair and sweeps work on codes and edges, so the write path reads nothing but
  the id directory, and edges change in place, with no overlay to merge on every read.
- The walk never waits, so it runs under the replica's read lock from start to end and sees one
  state. Only the reranking is interleaved with other searches.

## How much to rerank
The ten best by estimate must be read for their ids and true distances. Then the tenth distance is
known, and anything whose estimate is within some deviations of it is read too. One server, beam 64:

| Deviations | Records | Recall |
|---|---|---|
| 0.5 | 12.4 | 0.9556 |
| 1.0 | 13.5 | 0.9643 |
| 1.5 | 14.7 | 0.9683 |
| 3.0 | 17.2 | 0.9698 |

We take 1.2. A hand-off adds a little, since a holder reads results that the next may displace: 14.0
records on one server, 14.9 on 10 and 16.4 on 40. Records that share a block, or are cached, bring
the reads below that (docs/benchmarks.md).

## Where to spend the misses
A target of 0.95 allows some misses, and they can be spent on a narrower beam, or on fewer hand-offs and
reads, which one threshold governs. At degree 21, on 10 servers:

| Slack of the beam, threshold | Recall | Steps | Records | Hand-offs |
|---|---|---|---|---|
| 0.19, 0.05 | 0.9588 | 53 | 17.1 | 0.97 |
| 0.21, 0.15 | 0.9623 | 61 | 15.5 | 0.66 |
| 0.23, 0.3 | 0.9630 | 70 | 14.4 | 0.49 |
| 0.25, 0.45 | 0.9620 | 81 | 13.7 | 0.41 |
| 0.28, 0.6 | 0.9615 | 101 | 13.1 | 0.36 |

Reads are what the ssd profile runs out of, and hand-offs what a real network charges for, so calibration
aims at about the middle row. Further down, a record saved costs 15 steps and then 35.

## What it costs
- **There is a floor under memory.** A server needs about 130 B for each 96-dimensional vector that
  it stores, and refuses upserts when its replicas leave under a tenth of `--memory`, or 256 MiB if that is
  less. It cannot trade speed for memory. (With the tenth alone, 30M vectors a server took no upserts in the profile.)
- **f16 does not fit the ssd profile at size.** A quarter of its index is only 93 B, so it fits up to about
  5M vectors a server. Beyond that cold slabs would have to leave RAM, which is not built.
