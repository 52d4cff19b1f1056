# The width of the search's speed, and a peer

The main job is one cell of a table. The aim was at most half of d7f54cc's CPU in every other cell, and a fifth in the median one. **Three cells of twelve miss the first, and the median is 0.40.**
All figures are of 971f2df1, from a busy 32-core EPYC with AVX-512. That build had no LTO, and d7f54cc had. They have yet to be repeated on an idle machine.

## The table
    scripts/width work --seed 270151 --memory 2GiB --repeats 1 --trellis d7f54cc/trellis target/release/trellis

That is the CPU of five warm servers on 16 cores, with 128 searches in flight, in one run each. The wide rows were run with `--rows 100000`, for lack of memory.
They are stand-in vectors that are bent into more dimensions. No real text embeddings were measured.

| Change from 1M × 96, L2, f32, k = 10 | d7f54cc, µs | Now | Ratio | Recall, then and now |
|---|---|---|---|---|
| None | 689 | 296 | 0.43 | 0.989, 0.988 |
| 10,000 rows | 666 | 260 | 0.39 | 1.000, 0.997 |
| 100,000 rows | 566 | 228 | 0.40 | 0.996, 0.993 |
| 100,000 × 256 | 1,775 | 458 | 0.26 | 0.999, 0.999 |
| 100,000 × 768 | 2,846 | 620 | 0.22 | 1.000, 0.999 |
| 100,000 × 1,536 | 5,237 | 926 | 0.18 | 1.000, 0.999 |
| k = 1 | 1,030 | 279 | 0.27 | 1.000, 0.998 |
| k = 100 | 1,246 | 780 | **0.63** | 0.988, 0.994 |
| k = 1,000 | 7,444 | 5,154 | **0.69** | 0.993, 0.994 |
| Cosine | 705 | 273 | 0.39 | 0.989, 0.988 |
| Dot product, with lengths that vary by a tenth | 3,256 | 2,173 | **0.67** | 0.998, 0.998 |
| f16 | 687 | 294 | 0.43 | 0.989, 0.987 |

All three misses overshoot the target of 0.95 by far, so they need less work and not quicker work.
- **Under the dot product a search scans 187,000 codes on average,** after 200 steps. We guess that uneven lengths make the query seem far from its results, which starts the fallback.
- **At k = 1,000** a search takes 1,600 to 2,100 steps and reads some 1,200 records. Its profile is flat.

## SymphonyQG
    trellis bench generate data --rows 1M --queries 20k --seed 270151
    scripts/symphonyqg-peer data --threads 4
    RAYON_NUM_THREADS=4 cargo run --release -p trellis-search --example walk -- FOLDER --seed 270151

Both ran in process at 1M, alternately, on the same four cores. The peer is `rabitqlib` 0.11.1 at degree 32, and each side scored its own sample of the queries.

| | Mean µs a search | Recall | In the sparsest tenth |
|---|---|---|---|
| SymphonyQG, beam 52 | 43, 43, 46 | 0.950 | 0.845 |
| SymphonyQG, beam 118 | 77, 75, 83 | 0.989 | 0.950 |
| Trellis, default settings | 80, 86, 86 | 0.990 | 0.981 |

**The aim was half of the second row, and Trellis takes 1.1 times as much.** It was set at 10M, where this was not run. [query-rounded-once.md](query-rounded-once.md) has the roofline.

**Again at 2d7b3099,** with seed 270999, on four cores of a busy EPYC with AVX-512. Trellis takes 1.5 times as much as the second row, for a higher recall. It was not run at an equal one.

| | Mean µs a search | Recall | In the sparsest tenth |
|---|---|---|---|
| SymphonyQG, beam 53 | 47, 48, 45 | 0.950 | 0.832 |
| SymphonyQG, beam 127 | 88, 95, 84 | 0.990 | 0.950 |
| Trellis, default settings | 111, 134, 136 | 0.996 | 0.989 |
