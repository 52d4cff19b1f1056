# Codes: what a walk knows about a vector

The walk never reads the disk, so every stored vector's code and edges must fit in memory, in about
150 bytes at 96 dimensions. Replicas encode for themselves and must get the same bits.

## The choice
A code is the vector's offset from its slab's anchor, after a fixed rotation, at four bits a component.

- **No codebook.** Product quantisation would need training, which a collection created empty cannot
  do, and tables for each query. Scalar codes need one integer dot product. It was not tried.
- **The step makes the error perpendicular to the offset**, as in RaBitQ. The estimate is then unbiased,
  and its error has a known spread that decides which records are worth reading. A test holds the bias
  under 0.15 sigma and the spread within 15% of sigma, from 16 to 4,096 dimensions.
- **The rotation** is three rounds of a shuffle and two overlapping Hadamard transforms. Padding to a
  power of two would have made 96 dimensions cost 128.
- **One cache line a vertex.** The code (58 bytes), place, state and degree make 64. With a fingerprint
  and 28 three-byte edges that is 150 bytes; dictionaries and anchors bring it to 151.2 at 400,000 vectors.
- **The same bits everywhere.** Float sums run in 16 lanes folded in a fixed order, and the dot product
  is in integers. A test pins one code and one score, and another compares the three integer kernels.
  All of it has run on one x86-64 model only; the narrower builds of the float loops have not been run.

## Measured
`cargo run --release -p trellis-graph --example speed -- 5000`, on a host with a load average near 90 on
32 cores. Repeats differed by up to a factor of two, so these are rough.

| A point | Encoding | Preparing a query for a slab | One score | One code of a scan | Error / offset |
|---|---|---|---|---|---|
| 545 ns | 581 ns | 49 ns | 6.2 ns | 5.7 ns | 0.094 |

Linking from exact vectors instead of codes made no better graph: 38.5 steps against 39.0 after growth,
32.8 against 32.3 after churn (see [graph-upkeep.md](graph-upkeep.md)). So upkeep reads no records.

## Where codes are too coarse
The error is a tenth of the distance to the anchor. If one slab holds several tight, distant blobs, the
codes cannot rank within a blob. 43,000 vectors in 100 blobs, each a 16-dimensional Gaussian, through the
real search (`-p trellis-search --example handoffs`, 3 servers); recall@10, and records read in brackets:

| A blob's radius, over its distance from the origin | Beam 32 | 128 | 512 |
|---|---|---|---|
| 1/20 | 0.813 (31) | 0.997 (121) | 1.000 (249) |
| 1/100 | 0.235 (31) | 0.619 (122) | 1.000 (405) |

The sigmas are honest, so a wide beam recovers recall by reading the whole blob, at 10 to 30 times the
usual reads. A search now [widens its own beam](other-data.md) for this. At 1/5 a beam of about 10 is enough. The remedy is an anchor for each blob: see [near-duplicates.md](near-duplicates.md).
The same happens in two dimensions to a collection that is still one cell: 20,000 vectors reached only
0.81 with 20 reranked, where the imported collection needed a beam of 10. Dimensions 1 and 4,096 were fine.

An empty cell's first anchor is its first vector, which may be an outlier. So its first slab closes at 64
slots, and the next is anchored at their median.

## What did not help
Folding the sums of 16 rows together in 512-bit registers was meant to halve a scan. It took 4.2 to 7.8 ns
a code against 4.2 to 7.6, because the addressing and the gathering of scalars ate the saving. It was dropped.
