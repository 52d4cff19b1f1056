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
| **Codes and edges in RAM, vectors alone on disk** | 14 to 15 | two on each server | 150 B |

The first was not built: its count follows from the walk's. The question was whether the second fits.
A replica takes 588 B a vector on disk as f32, so a quarter is 147 B, and the
[ssd profile](../docs/benchmarks.md) adds 256 MiB.
Edges as plain addresses would take 224 B. But the vertices of a shelf lie close together, and point
into only a few hundred other shelves, so an edge is 12 bits into the shelf's list of those and 12
bits of index. A vertex is then one 64-byte row (code, state, where its record is), 28 edges of 3
bytes, and a 2-byte fingerprint.

## What else it buys
- Wiring, back-edges, repair and sweeps work on codes and edges, so the write path reads nothing but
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

## What it costs
- **There is a floor under memory.** A server needs about 150 B for each 96-dimensional vector that
  it stores, and refuses upserts when its replicas fill 90% of `--memory`. It cannot trade speed for
  less.
- **The fit is tight, and tightens with size.** 150 B against an allowance of 147 B means that the
  graph eats into the fixed 256 MiB: by arithmetic, it is gone at a few tens of millions of vectors a
  server. As f16 a quarter of the index is only 95 B, so f16 fits the profile up to about 3M vectors
  a server. Beyond that the degree has to fall, or cold shelves have to leave RAM. Neither is built.
