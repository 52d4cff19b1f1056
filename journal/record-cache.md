# What to cache

**Problem.** With memory held to a quarter of the index, the disk sets the rate. A search wants 14.3 records, in 12.5
reads, and the cache caught about 1% of them. No query is ever asked twice, so it seemed that little could be done: at
10M vectors on ten servers there is room for a sixth of a server's records at best.

But records are not wanted equally. Some vectors are hubs, near to many queries, and a server is asked mostly about
the middle of what it holds, since its fringes are other servers' middles.

## Policies
We recorded which records each server wanted in 2M distinct searches of 10M stand-in vectors (seed 4103, ten servers,
real engines in one process, at the calibrated settings), and replayed that against caches of 200 MB a server. The
recorder and the replay were throwaway programs. The figure is reads a search, over the last eighth.

| Unit | Who stays | Reads | Hits |
|---|---|---|---|
| None | | 12.5 | |
| Block | The recently used (CLOCK, as before) | 8.40 | 34% |
| Record | The recently used | 7.77 | 41% |
| Record | The most used | 7.04, and still falling | 47% |
| Record | The most used, counting its block's uses too | 6.53 | 51% |
| **Block** | **The most used** | 6.73 | 49% |

We expected records to beat blocks by far, since nine tenths of a block are not asked for. They gain 3%. The import
already packs a hub with its company (`import/src/pack.rs`), a block's count is learnt ten times as fast as a record's, and
a record that is cached saves nothing if its neighbour has to be read. A table of blocks also costs a tenth as much.

Counts must fade, or the cache stays with yesterday's heat. With skewed traffic whose hottest region moves every
500,000 searches, over the first and second half of the third such period:

| Counts are halved after so many uses for each cached block | Even | Just after the move | Later |
|---|---|---|---|
| CLOCK | 8.40 | 6.53 | 6.29 |
| Never | 6.74 | 7.12 | 6.15 |
| 32 | 6.77 | 7.04 | 5.92 |
| 16 | 6.82 | 6.82 | 5.74 |
| **8** | 6.98 | 6.55 | 5.57 |

The cache counts misses instead of uses, four for each block, which takes no shared counter on the path of a hit. Counts of
four bits did as well as six. Comparing a newcomer with the coldest of 2, 4 or 8 blocks made a difference of 2% at most.

## Memory matters more than policy
| Cache for each server | 100 MB | 200 MB | 300 MB |
|---|---|---|---|
| Reads a search | 9.34 | 6.98 | 5.25 |

The old cache allocated each block, so an evicted one stayed resident until the allocator was trimmed, and trimming
stalled searches. To make that rare, a sixth of the budget was left idle, which was most of what the cache could have had.
The new one maps huge pages of its own. Its size is exact, it shrinks at once, and a fortieth is slack enough.

On real servers, the same 10M on ten servers of `--memory 660MiB`, in one 8-core virtual machine, three runs of
`trellis bench run --concurrency 128 --seconds 20` from a cold start had 33%, 41% and 43% of hits. That machine was
saturated and turned some searches away. No server passed 645 MiB, with writes or without, where the profile allows 659.

It takes some 700,000 searches to come near the steady state, so `trellis bench rated` now warms the servers first. If at
least half of the records fit, they are read in the background instead, 256 KiB at a time.

## A hit
Twelve hits take 1.8, 1.6 and 1.6 µs (`cargo run --release -p trellis-store --example disk_costs DIR`, on a busy host),
where they took [about 6](segments.md). A round's records are all prefetched before the first is copied. Twelve reads
still cost about 60 µs of CPU.

## Tried, and not kept
- **Reading adjacent blocks in one request** would save 1% of reads, or 2% if those up to three apart were joined. The
  cache has already taken the blocks that lie together.
- **Giving each replica its own searches.** If the ten caches were one, reads would fall from 6.7 to 4.2, but a search
  takes all its records from few servers, whichever partitions they are in. Favouring the server that a home cell's
  searches mostly go to gave 6.3, with 3% more hand-offs, and needs a table that every client keeps current. Favouring a
  partition's leader needs none, and on real servers gave 43% of hits against 41%, in runs that differed more than that
  in how far they had warmed.

## Not done
- A segment that is rewritten starts cold. That is one replica at a time, and only once a fifth of it is garbage.
- Registered buffers and files for io_uring were not tried.
