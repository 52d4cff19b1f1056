# Where a walk's time goes

## The problem
The first walk took about 650 µs of CPU on an 8-core VM, for some 900 codes scored through edges and
2,000 scanned. The arithmetic for those is under 20 µs.

A loop of random loads over 2 GiB explained it. On our 32-core host, in nanoseconds for a cache line:

| | Small pages | Huge pages |
|---|---|---|
| A load that depends on the last | 469 | 262 |
| A hundred at once, prefetched into the first cache | 45 | 23 |
| ... into the second | 37 | 17 |
| In sequence | 5.7 | 4.3 |

So a walk is first of all a count of the misses that it waits for one at a time.

## First, the misses
10M vectors, 10 servers in one process, user CPU for a search, on 8-core VMs whose speed varies by a
third from one minute to the next.

    cargo run --release -p trellis-search --example handoffs -- data work 10 64/0.15/0.2

| Records read from the disk, degree 28 | µs |
|---|---|
| one vertex at a time, each new slab prepared when first met (one run, by the wall clock, so with reads) | 651 |
| loads in passes: all edges, then all anchors and rows, then the scores | 436 to 473 |
| ... with mimalloc | 341 to 405 |

A profile of real servers then showed two chains that the passes had left. Each of the 140 slabs that
a search meets was found through three tables, one after another, before the next was begun. And the
gain rule fetched a centroid for each remote cell in turn. Now a stride's addresses are only *mentioned*,
which numbers their slabs, and are looked up together.

| Records in memory, degree 21 | µs |
|---|---|
| slabs and centroids in passes too | 160, 182 |
| ... on huge pages | 145 to 182 |

The two tables cannot be compared: with its records on the disk the first of these rows took 349 to 394,
because each read lets the caches go cold. [docs/benchmarks.md](../docs/benchmarks.md) compares whole servers.

Slabs get their huge pages from a heap of their own (`crates/allocator`). mimalloc would do it, but
rounds the columns up, from 1.61 GB to between 1.74 and 2.07, which the ssd profile cannot spare. Headers
and anchors have a second heap, so that they lie together. With that, and with edges sifted without
branches, nine runs of each side by side averaged 219 µs against 234, which is within their spread.

## Then, the instructions
After that a profile was flat, and timing too noisy to steer by. On a host with two threads to a core,
and all of them busy, instructions are what runs out, and `valgrind --tool=callgrind` counts them exactly.
1M vectors, 71 steps, 0.7 hand-offs, the client's routing included:

| Thousands of instructions a search | Before | After |
|---|---|---|
| Scoring codes, in scans and through edges, and the loops around it | 597 | about 400 |
| Decoding edges and numbering their slabs | 121 | 130 |
| The gain rule, and prefetching | 174 | under 55 |
| All | 1,420 | 1,114 |

Most of a 96-dimensional dot product was its call, its loop and the sum across its register. Now eight
share those. That kernel needs only AVX2, and replaced a wider one for AVX-512.

## At 100M, the misses again
We then timed walks alone: one server's share of 100M vectors in one process, and the queries that a client would send
to it, at 82 steps. The programs were run side by side, so that they shared the host's noise. The instructions are
counted as above, at 144 steps.

| | Thousands of instructions | µs at 100M |
|---|---|---|
| Before | 1,141 | 190 |
| Scoring through one general function, given a closure for each code | 1,170 | |
| The caller's loop compiled with the kernel, for each CPU and each short length; edges numbered by a table of our own, and sorted out in one pass | 985 | |
| ... and the beam merged a stride at a time, as integers; a scan cut by the lowest scores of groups | 862 | 181 |
| ... and 512-bit loads that end where a row does | | **161** |
| ... with strides of 4, and of 16 | | 168, 161 |

A quarter fewer instructions saved a twentieth of the time. The last but one row saved twice that, and is one line: a
masked load of 48 bytes had reached into the next cache line, and the processor waits for a line even if all of it is masked
off. Strides of 16 take 5% more steps in the same time and find more, so they were kept. Later, with the host half as fast,
three runs of the first and the last version took 315, 338 and 333 µs against 268, 269 and 267 (561fcdd).

A plain distance between two points had also been spending most of its time on the sum across its lanes, which the compiler left
as a loop. That was a sixth of a control thread, and is now a twentieth.

What is left of a walk, by `perf`:

| | |
|---|---|
| Waiting for rows, slabs' headers and lists of edges, mostly in the prefetches themselves | 33% |
| Scanning the home cell and the router's groups, at the speed of memory | 17% |
| Numbering edges' slabs, and sorting the edges out | 9% |
| The rest of the router | 6% |
| Preparing the query for each slab | 5% |
| Scoring the codes that edges lead to | 4% |
| The beam | 4% |

A prefetch stalls when its page is not in the TLB, which we take to be the host's doing: a guest's huge pages need not
be huge underneath. The larger gain was to take fewer steps: see [reranking.md](reranking.md).

## What failed
**Scoring only the promising neighbours.** The gain rule's estimate can be applied to local edges too: add
up what each edge to a vertex promises, and load its code only above a threshold. 10M vectors:

| Threshold | Recall | Codes scored | Steps |
|---|---|---|---|
| none | 0.9554 | 766 | 60.7 |
| none, a wider beam | 0.9693 | 1,023 | 81.6 |
| 0.03, that beam | 0.9587 | 697 | 78.8 |
| 0.07 | 0.9327 | 462 | 73.9 |

At equal recall it trades a sixth of the codes for a quarter more steps, and has to keep the sums.

## Wrong guesses
- That huge pages did nothing, as a first trial had shown. They hardly matter while a walk waits for one miss at a
  time. And servers never had any: told to keep off them, mimalloc forbids them to the whole process.
- That a walk was bound by memory alone. It was, until the misses overlapped.
- That instructions were what ran out. They are at 1M, where the graph nearly fits the processor's cache.
- Expanding eight vertices at a time would overlap far more misses than one. With the loads already
  in passes it made little difference (457 µs against 471 on the VM, 311 against 277 on the host), for
  one or two steps more. It is kept for the host's sake.
