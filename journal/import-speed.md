# A faster import

**Problem.** 100M vectors of 96 dimensions should be imported into ten servers of one 32-core host in 12 minutes, which is
230 µs of CPU a row. d7f54cc had not finished after 29 minutes, 24 of them in linking. [bulk-build.md](bulk-build.md) has its design.

**Result: the aim is missed.** An import of 4M takes 0.63 of the CPU, with as good a graph. The one run at 100M was
stopped after 870 s, about half-way through linking.

## Where the time went
`perf` of a 2M import on a busy Zen 5, before these changes: the kernel 25%, **putting hits into sorted lists 22%** (counting
all of `memmove`), the operating system 15% (largely page faults), pruning 7%. A vertex met all of each cell that it visited:
24 cells at 1M, 75 at 10M and 128 from 29M on. That is what grows faster than the rows.

The roofline, by arithmetic. A pair of vectors is 96 products: 0.75 cycles of a core with AVX-512 VNNI, and 3 with AVX2,
which multiplies twice and is half as wide. 128 cells are 224,000 pairs, so at 3 GHz they take 56 and 224 µs, and twice that where
two threads share a core. No kernel could meet the aim under AVX2: there had to be fewer pairs. The disk is no limit, at
under 330 MB/s in the stages that the 100M run reached.

## Only the side of a cell that faces the vertex
Sealing halves each cell again and again, into compact blocks of 32. A visitor first scores one *guide* for each block, and
skips those beyond its *reach*: its distance to the centroid of a certain rank. A guide's distance is centred, so that a cell's
guides average its centroid's. Plain distances to the blocks' means would all be greater, by an amount that depends on the data.

Steps for recall 0.95 at 1M, by the `quality` example. All rows had the demotion that is described below, so compare them only with each other.

| Cells visited, rank of the reach | Pairs a vertex | All queries | Sparsest tenth |
|---|---|---|---|
| 24, whole cells | about 44,000, by arithmetic | 52.8 | 127.2 |
| 24, 8 | 20,900 | 52.9 | 128.1 |
| 48, 8 | 26,600 | 52.1 | 125.1 |
| 24, 8; a guide has its own length, not its targets' mean length | 21,200 | 53.0 | 126.9 |
| 24, 8; half of that term | 20,800 | 53.0 | 129.2 |

Far cells are now cheap, so a vertex visits a quarter more of them, 32 to 160, and its reach has rank 10 to 26. With those:

| Steps / codes for recall 0.95 | All, before | after | Sparsest tenth, before | after |
|---|---|---|---|---|
| Stand-in, 1M | 47.5 / 790 | 47.6 / 792 | 119.8 / 2,011 | 119.7 / 2,011 |
| Stand-in, 4M | 56.7 / 938 | 56.7 / 938 | 166.1 / 2,768 | 163.9 / 2,738 |
| Word vectors, 340k × 100, cosine | 201.8 / 2,916 | 204.8 / 2,956 | 409.3 / 6,127 | 408.2 / 6,114 |
| The same, dot | 1,327.2 / 12,911 | 1,356.0 / 13,103 | | |
| MiniLM embeddings, 60k × 384, cosine | 18.5 / 320 | 18.5 / 320 | 45.7 / 698 | 47.4 / 719 |
| Synthetic, 400k × 256 | 108.2 / 1,502 | 108.0 / 1,499 | 65.0 / 738 | 65.3 / 739 |
| Synthetic, 200k × 768, cosine | 111.7 / 1,393 | 112.4 / 1,399 | 54.8 / 546 | 59.6 / 574 |

Apart from the stand-in's, a sparsest tenth is 400 queries, so its 4% and 9% more steps may be noise. They were not repeated.
No graph above 4M was judged.

## The other changes
- **Hits join their lists without a search or a branch.** Each place takes the median of its entry, the one before and the new
  one. Hits wait in batches of 48, while their lists are prefetched. Lists fell from 22% of that profile to 10%.
- **Up to 32 adjacent cells send their visitors together**, so a target is read from memory once for all of them. Skipping
  blocks needs this, or few visitors would be left for each block. It was not timed alone.
- **The planner uses all of its host's cores**, and **messages are 256 KiB**, since the allocator maps larger buffers afresh.
  Neither was timed alone. Planning 4M is no quicker. Linking's system time fell from 63–71 s to 40–41.
- **A cell's nearby cells come from the router's groups**, which measures at most 32,768 centroids. Measuring all was quadratic.

## Hub demotion gains nothing here
A C++ prototype took 16% fewer steps at 10M when its prune ranked candidates by `d² − 0.8 × radius`, so I added that (302a77e4).
A candidate's radius is unknown until it is linked, so its radius within its own cell stood in. The graph got **worse**: 52.8 steps
against 47.5 at 1M, and 121.5 against 108.2 at 256 dimensions. I blamed the stand-in radius, which was mostly wrong.

The prototype prunes a second time, over a vertex's edges and back-edges, and that favours hubs unless they are demoted. The
importer merges back-edges by their rank, which never favoured them. Steps of the prototype's walk at degree 21, for a mean
recall of 0.985, and for 0.95 in the worst tenth:

| First prune, then back-edges | 1M, mean | worst | 4M, mean | worst |
|---|---|---|---|---|
| Plain, plain prune | 82.6 | 67.1 | 121.9 | 87.2 |
| Demoted, demoted prune | 85.5 | 60.0 | 120.7 | 80.6 |
| Plain, demoted prune | 81.0 | 58.2 | 117.5 | 75.7 |
| **Plain, merged by rank** | 80.5 | 61.7 | 111.4 | 82.0 |
| Demoted, merged | 89.9 | 62.0 | | |
| Demoted by the radius within the cell, merged | 95.1 | 65.6 | | |
| Demoted by 0.4, merged | 83.5 | 59.8 | 116.3 | 83.0 |
| Plain, merged, all 21 offered and 8 kept | | | 113.0 | 77.7 |
| Plain, merged, 12 offered | | | 116.7 | 85.4 |
| Plain from 96 candidates, merged | | | 109.8 | 78.8 |

So the importer calls the inserts' prune with no radii (206e866d). It stores each vertex's radius, for searches and later inserts,
and closes each chain of duplicates into a ring.

## Measured
`scripts/time-import` at 4M, on an idle 32-core EPYC of family 25, alternately. An earlier machine of that family had only AVX2.

| | Wall, s | Linking, s | The host's CPU, s | A server's peak, MB |
|---|---|---|---|---|
| d7f54cc | 59.1, 53.3, 56.5 | 40.2, 37.7, 40.4 | 1,439, 1,340, 1,419 | 494 |
| f4a9cb34's importer | 42.3, 41.2, 40.5 | 24.2, 24.7, 24.4 | 898, 897, 894 | 506 |

100M ran once, on that earlier machine, before lists had their AVX2 insertion. I had wrongly assumed that it would have AVX-512.

| Stage | Wall, s | µs of CPU a row | The same at 4M |
|---|---|---|---|
| Planning | 73, of which about 45 on one core | 4 | 5 |
| Sending rows | 139 | 38 | 18 |
| Sealing | 57 | 18 | 16 |
| Linking | over 601 | about 350, projected | 172 |

Linking kept 95% of the cores busy, and had written six of its estimated twelve batches. The whole would have taken about 24 minutes.

## What is left
- Under AVX2, four products with a query's signed levels fit 16 bits. Cancelling the offset there would save a quarter of the multiplications.
- A shorter reach, or a first pass over fewer dimensions. Only these can halve linking, and they must be judged at 10M or more.
- Routing, which doubles from 4M to 100M, takes rows one at a time. The planner's sample and annealing are serial.
- Temporary files take about 480 bytes a row as f16, by arithmetic, so 100M needs some 57 GB at its peak.

## The rules for columns and folders

A named index of pandas is a column like any other, even if pandas saved only its range. An unnamed range is left out, unless the rows would be numbered
otherwise than it has them: then give `--id-column __index_level_0__` or `--row-ids`. `partition_cols` loses a range, so such files need a column of ids, or `--row-ids`.

**Folders such as `shop=7`** give their column to every file under them, however far up they are and however the path is spelt: `night/`, `night/*` and a link agree.
An export takes none unless another tool rewrote it, nor does a file that has a column of that name. A folder that you name, or one above that, needs no flag if all the files are in it, or are matrices.
The column's type is the first of these:

1. the one that is declared, as by `--field shop=keyword`;
2. the one that it has in the collection already, which `import` may have to read every payload to learn. Among numbers, `01` is 1, and only what spells no number stays text;
3. the one that pandas noted in the files;
4. numbers and booleans if every value is the plain spelling of one, and otherwise text. One of several senders cannot see every value, and asks for `--field`.

**A new collection** is built in bulk, and appears all at once at the end, when a majority of each partition's replicas have it. An import that fails, as when it
fills the disks, or is interrupted, leaves nothing behind. Two servers of three are enough, and the third fetches its replicas when it returns.
It outlives servers that are lost, or whose disks hang for 10 s, before it writes its partitions, if each partition keeps a majority. The rows are then
sent again, and only the lost work is linked again. It fails if it loses a sender, the server that it called, or any server in its last two stages. So do not run a sender on every server.
While other collections are searched, it leaves them their caches, and takes only the CPU time that they leave below 70% of each server's threads, or at least 8%. So beside a heavy load it is much slower.
