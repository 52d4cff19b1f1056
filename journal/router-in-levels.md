# The router in levels

**Problem.** Every search looks up the router twice, in its client and on its first server, and every written row once or twice. The
[first router](router.md) read every group's centroid as floats, and scanned 16 groups whatever their size. So its cost grew with the
square root of the cells, while its accuracy fell. At 2B vectors, or 1.1M cells, a lookup took longer than a walk should.

## The design (a816f3dd)
Groups have about 40 members, and are themselves grouped until at most 512 are left. A lookup keeps the best few dozen at each level, and
measures 16 cells exactly. The widths grow slowly with the cells. They are stored in the router, so a later build may choose others.

- **A group's anchor is the point that its own code stands for,** and not its true mean. The parent's estimate is then the anchor's
  score, and a member's is that plus one integer dot product. No float centroid is read on the way down, and the query is rounded once.
- **Two kinds of group are scored more dearly,** as decided when the router opens. A tight one gets its exact anchor and its own rounding. One
  with a crowd of members that codes cannot tell apart is measured exactly.
- **Training is recursive.** Groups are trained as cells are, and the levels of their router are the levels above them. The first
  centroids come from the parts of a router with 128 times fewer cells.
- **An old router keeps its old lookup for homes,** since that is where its vectors are. It pays for both lookups until its next generation.
  The homes of 50,000 points in each of 20 old routers were the same as in the previous build.

The homes of 50,000 points in each of nine new routers were the same with AVX-512, with AVX2 and with neither.

## Measured
`cargo run --release -p trellis-graph --example router -- standin CELLS ROWS_PER_CELL`, with 64, 32 and 4 rows a cell. Times are medians on one
core of a 32-core EPYC (Zen 5) with a load average over 100, and ranges span two or three alternating runs. AVX2 was forced in a working copy.
"From memory" cycles through copies of the router, since a server's walks push it out of the caches.

| Cells | 5,714 | 57,142 | 1,142,857 |
|---|---|---|---|
| Old, µs | 3.0 to 4.5 | 6.2 to 10.9 | 68 to 104 (one run's two timings) |
| **New** | 2.3 to 2.4 | 6.1 to 8.2 | 18.6 to 22.6 |
| New, AVX2 | 2.7 to 3.0 | 7.5 to 13.2 | 29 (one run) |
| Old, from memory | 14 to 21 | 19 to 43 | |
| **New, from memory** | 7.7 to 9.7 | 14 to 18 | 20 to 29 |
| The nearest 256, µs: old, new | 43, 18 | 76, 46 | 370, 119 |
| Home is the nearest, %: old, new | 98.1, 98.5 | 96.8, 97.5 | 95.0, 97.0 |
| Share of the nearest 16, %: old, new | 92.6, 93.0 | 90.7, 91.5 | 88.2, 90.1 |
| Training on 6 threads, s: old, new (one run, groups of 32) | 3.1, 1.4 | 18.5, 8.5 | 321, 79 |
| Mean squared distance to home: old, new | .3894, .3896 | .3126, .3120 | .2552, .2543 |

The aims were 2, 5 and 20 µs, with no fall in accuracy. **The second is missed, and so is the third under AVX2.** Summing in 16 bits for longer
then made AVX2 faster in five of six noisy pairs of runs, by 13 to 40%.

| Home is the nearest among 30,000 cells, % | Old | New |
|---|---|---|
| A large offset | 96.9 | 97.8 |
| Three far islands | 98.6 | 98.9 |
| 100 tight clumps | 100 | 100 |
| 2,000 blobs | 95.2 | 100 |
| Gaussian noise | 66.2 | 70.6 |
| Dot, with unequal lengths | 92.8 | 96.4 |
| One row in 1,000 a billion times as long | 96.2 | **95.1** |

Clumps and blobs take 13 to 18 µs at that size, where the old router took 6 to 8, because some of their groups are measured exactly.

## The roofline
A lookup is bound by the bytes that it reads: 56 for each slot, of which a sixth are padding. It scans about 900, 2,300 and 5,400 slots. At 12 GB/s
for one core that is 4, 11 and 25 µs from memory, with two dependent misses a level on top. So only reading less can help much.

## What did not help
| Tried | Result |
|---|---|
| Ranking a group better for its spread | 97.8% with or without it, at 5,714 cells |
| Groups of 16 | The same accuracy from a tenth fewer codes, but more padding and more groups to visit |
| Listing each cell in two groups, by distance or as SOAR does | 97.2% from 1,071 slots, where one group gives 97.4% from 1,281. Twice the memory. |
| A width that depends on the query's scores | A fifth fewer slots for the same homes, and hardly any fewer for the same 16 cells |
| Prefetching 42 to 320 lines ahead | No difference |
| Measuring every crowded group exactly | 163 µs from memory on blobs. Measuring only those with a member among the best takes 29. |
| Building bit masks in plain loops | The compiler ORs 64-bit lanes together. Flags in bytes, gathered by a multiplication, avoid that. |

A graph over the centroids was not built: a C++ prototype found 89% of the nearest 16 with one at 57,000 cells, and 94% with groups, in no more time.

## Changing by differences (254a0ac9)
Each generation used to group the cells afresh. Other groups miss the nearest cell for other points, so in a router for 2B, retiring one cell
changed 6.7% of all homes. Now only a group whose members have changed is split or recentred, and the levels above are revised in the same
way. Groups are made afresh once the cells have doubled or halved.

At first a split group's members stayed in its pieces. Cells that opened in a far region then dragged the pieces' centroids away from the older
members, which no lookup found any more. They now choose among all groups.

| At 1.1M cells, of 100,000 points | Homes that change | Of those, not out of a retired cell or into a new one |
|---|---|---|
| One cell retired | 1 | 0 |
| 3% retired and 6% added | 8,079 | 0 |

- **Servers fetch a difference:** 43 MB for that second change, of a 452 MB router, which is 0.35 s a copy at 1 Gbit/s. Each makes the whole blob from
  it, and its hash shows that the result is right. If not, the whole is fetched. That fallback hid a bug, a blob written with a new salt, until a test
  looked at the bytes that were sent. No server has yet run with a router of this size.
- **The leader waits while any server is loading.** A fetch already fails when it makes no progress, so the draft needs no time-out of its own for that.
- **Cells' owners are in the router,** and so no longer in each copy of the metadata. Each replica still keeps a list of them in its own state.
- **Cells' sizes are fetched only for a survey,** and not in every report. The next survey waits a second, and 50 µs more for each cell, which is a
  minute at 2B. A job judges it.
- **Memory is charged for two routers and the clients' map.** The router for 2B takes 543 MB. Its centroids are still floats, and every server has all.

## What a client holds
Up to 31.5 MB a client has the whole router, and chooses exactly as a server would. At 100M that is 27.2 MB. Beyond it, each partition's
centroids are clustered into as many as fit. That *outline* is itself a router, so the client has no code for it.

At 2B on 40 servers the outline has 30.4 MB. Its first server holds the home for 91.7% of queries, and lacks 9.5% of a neighbourhood, against
6.6% with the whole router. A client with codes and no floats could hold seven times as many centroids. That was not built.

A server makes each map once and keeps it in memory. Storing it as a blob would save that memory, but every generation would have to spread a second file.
