# Prefetches that are dropped, and what a step is made of

## The problem
At 100M a step took 1.75 µs, counting all of a walk, and its limit is 0.5. [lean-visit.md](lean-visit.md) had blamed the layout: two products for each code, and edges that go through a dictionary.
**The limit was missed by far. A search takes 6% to 7% less CPU at 96 dimensions, and 12% less at 768.** Nothing stored has changed, a vector takes no more RAM, and every score is the same to the bit.

## Method
The lab is the example `walk`, at 5M vectors of 96 dimensions in f16, on ten engines at rung 2, without LTO. The host was a busy virtual EPYC of family 25, without AVX-512 and without counters.
One build took from 215 to 420 µs with the host's load. So a temporary switch chose a variant for each block of 20 queries, every variant got the same queries, and `rdtsc` timed each phase.
Variants that do the same then agree to 0.3 µs in a phase. Two builds alternated in the same way, on one core, and agree to about 1%. Instructions were counted by callgrind, at 500,000 vectors. **AVX-512, NEON and 100M were not timed.**

## What the processor does
Two small C loops fetched random lines of 1 GiB on huge pages. These are ns a line, with eight lines to each 32 KB, as a walk has them.

| A burst of so many | 8 | 16 | 32 | 64 | 128 |
|---|--:|--:|--:|--:|--:|
| Prefetching them | 14 | 11 | 7 | 6 | 5 |
| Reading them one by one, a microsecond later. A miss takes 130. | 3 | 3 | **16** | **34** | **47** |
| Loading them instead | 38 | 20 | 14 | 12 | 11 |
| Reading them after that | 2 | 2 | 2 | 2 | 3 |

**So beyond about two dozen lines, prefetches are dropped,** whatever their hint. None was dropped when each line had a page of its own, probably because the page walks space them out. A benchmark of uniformly random lines therefore hides it.
The walk prefetched 64 rows at once, and a third of the kernel's time was spent missing the dropped ones, two or three at a time.

**A page walk does not overlap with work here.** A line in a burst took 13 ns, and 80 additions took 8. With one prefetch for every 80 additions the two took 40 to 45 ns, with eight at a time 26 to 29, and with 32 at a time 21.
With sixteen lines to a page, one at a time took 14. So a prefetch that misses the TLB seems to hold up retirement, and the host's pages to be small. That would be so whichever search the work belonged to, so searches were not interleaved.

## The design
**Each row is prefetched twice.** One dense loop over the batch takes the page walks together, and fetches what it can. The kernel then prefetches each row again, 1,280 bytes ahead. Those prefetches hit the TLB and come slowly enough,
so the rest of the fetching does overlap with the arithmetic. The first loop takes only the first line of a wide row.

## Each change
| Change | The phase, µs | Of a search |
|---|---|--:|
| A first design: rows come in stages of 32, and each is prefetched and later loaded in a dense loop. Wide rows' other lines are prefetched by the kernel. | Finding and scoring, 78.5 to 66.8. At 256 dimensions 69 to 62, and at 768, 143 to 103. | 4%; 4%; 13% |
| Prefetching twice, in place of that | 55.8 to 53.4; 63 to 58; 101 to 102 | 1%; 3%; nothing |
| A dictionary's first line is prefetched with the list, which takes its page walk out of the chain | Reading edges, 16.2 to 15.3 | 0.3% |
| New slabs' cards are prefetched before the rows | Finding, 29.3 to 28.2 | 0.4% |
| Choosing a stride ranks no groups if few scores are within reach | Choosing, 10.5 to 8.8 | 0.7% |
| For longer strides it counts those scores before it lists any | At k = 100, 52 to 37 | 2% at k = 100 |
| The frontier is padded only when it grows | Not timed alone | |
| A scan of chosen slots prefetches a row for each row, and not 64 at once | An eighth of the slots, 12.8 to 8.6; half, 24.5 to 19.0. At 256 dimensions, 18.2 to 14.0 and 42.9 to 23.8. | only with filters or clumps |

The last row was timed with fixed bitmaps in place of a filter's. These are all of them together, with the same recall, steps and hand-offs in each pair:

| | Before, µs | After | Ratio |
|---|--:|--:|--:|
| A search, in three runs | 241, 322, 317 | 224, 300, 296 | 0.93, 0.93, 0.93 |
| Its rounds alone | 121, 157, 154 | 107, 138, 136 | 0.88, 0.88, 0.88 |
| k = 100 | 730 | 676 | 0.93 |
| A linking search | 243 | 228 | 0.94 |
| 400,000 × 256, on one engine | 203 | 187 | 0.92 |
| 150,000 × 768 | 308 | 271 | 0.88 |
| With the first design: the portable kernels | 443 | 430 | 0.97 |
| With the first design: slabs on small pages | 311 | 293 | 0.94 |
| With the first design: a step on each of five real servers | 1.61 to 1.74 | 1.53 to 1.65 | 0.94 to 0.95 |

The servers had 3M vectors, skewed traffic and the main job's writes, and changed ways at every walk. Their figure is all of a walk's time over its steps. No rated load was measured.

## Where a step's time goes now
A search makes 1.7 visits and 144 steps, in 15 rounds. It follows 3,040 edges, of which 2,180 are new and 320 leave. It scores 2,080 codes on 133 new slabs, and scans 2,980 more.

| Phase | µs | Instructions a step | Lines from memory a step |
|---|--:|--:|--:|
| Reach, and choosing the stride | 10.9 | 520 | |
| Reading edges | 12.5 | 380 | 1 list, and by estimate 3.5 of headers and dictionaries |
| The filter | 13.4 | 650 | |
| Finding rows, and the first prefetch | 33.8 | 890 | 14 rows, and by estimate 3 of cards and their index |
| Scoring, and taking out what passes | 22.6 | 1,030 | |
| The beam, and edges that leave | 13.2 | about 580 | |
| **The rounds** | **107, or 0.74 a step** | **4,050** | **22** |
| Scans | 16.7 | 26 a code | 1 a code, in 5 ns |
| Starting; the trigger and duties; finishing, which is mostly gains | 18.6; 16.4; 23.1 | | |
| The engine, batons and the rerank | 39.6 | | |

TLB misses could not be counted, but pages could. A search's rows lie on 792 pages of 4 KB, or 5.5 a step. The import already puts near vertices in one block of records. Ordering those blocks would leave 780 pages, and ordering each slab for pages alone 696.

## Why the layout stays
- **The anchor's product in the row.** Making both products a second time, for every code, added 7.2 µs, or 3% of a search, and making only the query's added 6.7. So dropping the anchor's saves 1.5% at the very most. The anchor's own score would still be needed for each slab.
  And the row has no room: the product needs about 11 bits, and moving the record's place out costs four bytes a vector.
- **Edges that name a card.** At 100M they need 28 bits, so a list takes 8 bytes more than it and its share of the dictionary do now. All work on dictionaries is about 2.5% of a search. The table of met slabs would stay, for the anchors' scores.

Neither was built, since by these bounds they give about 4% together, for memory that 100M does not have.

## What failed
[dropped-prefetches.patch](dropped-prefetches.patch) has the first of these, against 5886094e. It keeps the old loops beside the new.

| Trial | Result |
|---|---|
| The filter as a lean loop, a mask, and a compaction by shuffles | 13.1 to 12.2 µs, for one more `unsafe` module. The same compaction took the frontier's from 2.7 to 3.7. |
| Masks, or unrolling, in place of loops whose stores go where the last test says: the filter, finding rows, the gains | Within 1%. Such a loop took 1.5 ns an item in C against 0.65, so we had guessed that it was the walk's trouble. |
| Prefetching only 16 or 24 rows ahead, with no loads | 1% to 1.5%, against 4% |
| Loading all of a batch's rows first, with no prefetches | 2.5% |
| Loads in place of other prefetches: centroids, fingerprints, records, anchors | Nothing. For dictionaries, 4.5 µs more. |
| No prefetches of dictionary entries | 2% to 4% more |
| Prefetching a slab's header when it is met | 1.5 µs less for edges, and 2.6 more for finding |
| In scans: `prefetchnta`; touching each page first; one loop for products and sigmas | Nothing; 0.9 µs more; 1.2 µs less, but [it lost with AVX-512](accessor.md#what-did-not-help) |
| Compiling the three crates for `x86-64-v3` | 2% more, which is within the noise between two processes |
| Ranking a stride's groups as floats, four at a time | 0.6 µs more, since the compiler vectorised the wrong loop |
| Stages of 16 or 64, and ten other orders of loads and prefetches | None was better than prefetching twice |

## What stands in the way
A step runs 4,050 instructions, which at two a cycle on a shared core are most of its 0.74 µs. No loop has over a quarter of them, and rewriting the filter's and the finder's gained under 1% of a search each.
The first prefetch waits about 0.1 µs a step, probably for page walks, which nothing overlaps on this host.
The rounds are also only half of a search. So 0.5 µs a step, counting everything, needs fewer codes or fewer visits, and not a cheaper code.
