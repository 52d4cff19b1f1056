# A query that is rounded once

## The problem
At 100M a walk took [404 µs in a server](first-hold-at-100m.md), half of all that a search with its writes cost. The aim was the same steps for a third of the CPU,
since a C++ prototype takes 38 µs at 10M. **It was missed by far: these changes save about an eighth.**

The guess was that the cost lay in what a walk keeps for each slab that it meets: a scorer, an entry in a cache of planes, and a card that is found by a perfect hash.
In five servers at 3M under the main job those took about 35 µs of a walk's 165, and a walk meets more slabs as the collection grows.

## Method
    RAYON_NUM_THREADS=1 taskset -c 5 walk FOLDER --rows 6000000 --queries 20000      # the example, once for each build, at the same time

All times are from a busy 32-core EPYC, in builds without LTO. Run one after the other, one build took 87 µs and then 140. **So two or three builds were run at once on one core,**
where they take turns every few ms and meet the same noise. Their ratio then repeats to about 2%, though all of them are slower than alone.
The machine has no counters, so instructions were counted by callgrind, which runs the AVX2 kernels.

## The design
- **The query and the anchors are rounded to bytes, each with its own unit.** A code then needs three integer products: levels by query, levels by anchor, and query by anchor.
  The prototype stored the second in the row, but our rows have no room for it.
- **Each code decides whether that is precise enough,** in the kernel: the two roundings together may be 0.6 of its error, and are added to its sigma. Finer codes, and those of clumps, are scored again from
  their exact anchors. Scans always are. So a scan and a walk no longer agree to the bit, and linking asks its visited set instead of comparing scores.
- **Cards lie in the order of their cells,** behind an index of two bytes a cell. Training numbers cells part by part, so near cells have near ids.
- **Most vertices that pass the cut only enter the frontier:** 520 a search at 500,000 vectors, beside 200 that are among the best. They now go there as a key and a score.
- **Up to 32 of the best are merged in registers.**

## Each change's gain
Whole searches at 6M and k = 10, with routing and reranking. All take 111 steps, for a recall of 0.9905.

| Build | Median µs, beside that of 14884cc0 | Ratio | Instructions at 500,000, thousands |
|---|---|---|---|
| Rounded once and dense cards, in safe code, with a merge that the compiler vectorises | 95.1, 94.5 | 1.01 | |
| Bare addresses in the queue of rows, and the merge in intrinsics | 122, 138 | 0.89 | 719 |
| The frontier as keys and scores, and a tighter filter loop | 131, 150 | 0.87 | 661 |
| The same with only AVX2 | 124, 140 | 0.88 | |
| Both halves of a row's odd 16 bytes in one AVX2 register (52e04471) | 123, 140 | 0.88 | |

In five servers at 3M on 16 cores, the second row took the walk's symbols from 158 to 146 µs under the main job, and a whole search flat out from 230 to 213, in one run each.
At 150,000 × 768 the last build takes 1.02 of the time with AVX-512 and 0.95 with AVX2. At 400,000 × 3, where many codes are too fine for cards, it takes 0.94.

| Other changes | Gain |
|---|---|
| Spare blocks in arrays. Nine tenths of the allocator's own time was one load: the link in a block that had left the cache. | Allocating and copying, 28 to 23 µs a search in servers, in one run each. Half of the wait moved to the first write. |
| At k = 1,000: at most 140 vertices beyond the leaders, a sample of radii (since removed), a filter sized at the start, and a merge by binary searches | 2,810 to 2,470 µs at 500,000. Nothing at k = 100. |
| Radii and fingerprints on huge pages; the shortlist's rows prefetched together | Nothing that showed in a search |
| Hits added with one sort; sightings sampled at large k; slabs' headers prefetched for a whole stride | Not measured alone |

## Wrong guesses
- **That keeping nothing for a slab would be much cheaper.** Most codes used to find their slab in a cache. Now every code pays 67 instructions to find its card and its row, and the kernel does more.
  The first version gained nothing at all. The new way should gain more where a walk meets more slabs.
- **That the filter's loads waited for its stores.** As two loops it took 10.1 µs, against 8.7 as one. It was simply 26 instructions an edge, and is now 18.
- **That a sample of the results' radii would do at large k.** On one server it did. But a later holder sampled other ranks, could not measure those, and took the query for a far one.
  Over ten servers, half of all searches at k = 1,000 fell back on scanning. No test saw that, since recall only rose.
- **That the program's own pages miss the TLB.** With the code of two servers of five copied to huge pages, those two took no less CPU than the others.
- **That one table of cards for a server is the cure.** By counting, it would save 30 of some 300 instructions a code, and two waits a round. It needs cards that outlive their graphs' locks, and a second table for
  cells with many slabs. It was not built. Nor were interleaved searches: most of a wait is for the page walk, which holds the thread up whichever search it is for.

## The roofline, and how far from it this is
By estimate from profiles, a search at 6M reads about 1,700 rows, at 8 ns each in a batch. Each of its 14 rounds waits about 1.2 µs more, for lists, dictionaries, cards and the first rows. **That is 30 µs, and a search takes three to four times as long.**

The rest is instructions. A core that shares its hardware runs about two a cycle, so 661,000 take over 80 µs. No part is large:

| At 500,000 vectors, 90 steps and 1,330 codes | Thousands | For each |
|---|---|---|
| Kernels, with scans and the router | 163 | about 90 a code |
| Finding cards and rows | 92 | 67 a code |
| The beam and the frontier | about 100 | |
| The filter, and clearing it | 77 | 28 an edge |
| Reading edges | 30 | 16 an edge |
| All else, in some 150 functions | about 200 | |

By its source, the prototype needs some 60 instructions a code in all. It has 32-bit edges that index one flat table, one product a code, no sigmas, no tombstones, no other servers and no trigger.
Getting there needs a new stored layout, with direct edges and the anchor's product in the row, and would still leave the last row of the table.

For wide vectors, memory's bandwidth is the limit: 36 ns a code at 768 dimensions. At 100,000 × 1,536, scans of cells take 40% of a server's search threads. Abandoning a row after its first few lines is untried.
