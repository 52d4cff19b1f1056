# Where a walk's time goes

## The problem
The first walk took about 650 µs of CPU on an 8-core VM, for some 900 codes scored through edges and
2,000 scanned. The arithmetic for those is under 20 µs.

A loop of random loads over 1 GiB explained it. On these virtual machines a load that depends on the
last takes 470 to 680 ns, and one that does not takes 33 to 43. A walk is a count of pages touched,
and of how many of them can be waited for at once.

## What helped
10M vectors, 10 servers in one process, user CPU for a search, on that VM. Runs vary by a tenth.

    cargo run --release -p trellis-search --example handoffs -- data work 10 64/0.15/0.2

| | µs |
|---|---|
| one vertex at a time, each new shelf prepared when first met (one run, by the wall clock, so with reads) | 651 |
| loads in passes: all edges, then all shelves, then all anchors and rows, then the scores | 436 to 473 |
| ... with huge pages under glibc | 394 to 510 |
| ... with mimalloc, and no huge pages | 341 to 405 |
| ... with mimalloc and huge pages | 307 to 375 |

A search meets about 140 shelves, and needs a header and an anchor from each. glibc leaves each of
those between two large columns, on a page of its own. mimalloc keeps objects of one size together.
It also rounded the columns up, from 1.61 GB to between 1.74 and 2.07, which the ssd profile cannot
spare. So objects of up to 1 KiB go to mimalloc, and the rest to glibc.

## Wrong guesses
- Huge pages would be the cure. Alone they did nothing that we could measure.
- Expanding eight vertices at a time would overlap far more misses than one. With the loads already
  in passes it made little difference (457 µs against 471 on the VM, 311 against 277 on the host), for
  one or two steps more. It is kept for the host's sake.
- On a small collection mimalloc had made no difference (client-protocol.md), because there the
  headers stay in the processor's cache wherever they lie.
