# The walk's machinery: cards, a Bloom filter, and where to prefetch

## The problem
The [walk's rules](fast-walk.md) were in place, but a step cost several times what a C++ prototype's did. The [accessor](accessor.md) waited for memory five
times a round. A walk at 10M meets some 200 slabs, most for a code or two, and each cost nine cache lines. The aim was 60 µs for a whole search. **It was missed.**

## Method
    RAYON_NUM_THREADS=4 cargo run --release -p trellis-search --example walk -- FOLDER --rows 10000000

That is thread CPU for whole searches on one server, with routing and reranking, at 96 dimensions in f16, built without LTO. **All figures are from a busy
32-core EPYC,** at load averages of 40 to 150. One build took from 108 to 180 µs on different cores in the same minute. So small changes were
judged inside one process: a temporary switch chose a variant by the query's bits, for 20,000 queries each. Variants that do the same then agree to 1 µs.

## Where it ended
Eight threads, alternating, against 3b96171f. **The default rows include the new rules,** which take fewer steps and scan less, and a faster rerank. The fixed beam does the
same work in both. The new build also pays for two lookups, since the collection's router predates format 7.

| | Median µs, before | After | Mean, before | After | Steps | Recall |
|---|---|---|---|---|---|---|
| Default | 201, 200, 214 | 123, 137, 133 | 334, 331, 355 | 143, 161, 155 | 166 to 117 | 0.996 to 0.991 |
| `--beam 96` | 206 | 157 | 215 | 166 | 106 to 108 | 0.981 to 0.982 |
| `--spread`, over ten servers | 266 | 147 | 562 | 208 | 193 to 130 | 0.992 to 0.983 |
| `-k 100` | 1,123 | 404 | 2,204 | 464 | 515 to 316 | 0.994 to 0.986 |

**Real servers gained less.** On five servers at 3M with a beam of 96, a search took 289 µs before (with LTO) and 273 with cards and the filter (without), in one run each.
Ten servers at 10M on an idle Zen 3 went from 518 to 497. The plain list and the records' prefetches, below, came after both.

## Three designs
Each row was run straight after the one that it is compared with, once. The rules took 158 to 166 steps, and scanned the home.

| Design | Commit | Median µs | Mean µs |
|---|---|---|---|
| Score known slabs while new ones are looked up; return only what passes the cut | 8be290be | 198 to 177 | 325 to 284 |
| Also a prefetchable hash table, and late rows scored during the next round's waits | 54f3d299 | 205 to 203 | 328 to 321 |
| Instead, cards and a Bloom filter, prefetching each row as it is found | e1641e9f | 191 to 206 | 307 to 320 |
| **The same, with prefetches in loops of their own, and a cache of planes** | 644646d9 | 181 to 145 | 290 to 224 |

- A **card** has the address of a slab's rows and its anchor in bytes: two lines, placed by a perfect hash. Each graph keeps its own, under its own lock. One
  table for a server would need pointers that outlive those locks.
- **The rounded anchor serves a slab only if its finest code errs by much more.** Otherwise the exact one is read. So there is one way to score, at any magnitude.
- **Edges pass through a 16 KB Bloom filter.** Recall went from 0.9960 to 0.9958. Seeds and scans get an exact answer, so no promise depends on it.

## Each part's own gain
A search took 161 µs in 103 steps. These are the medians with one thing changed.

| Change | µs more |
|---|---|
| `prefetcht1` for rows | 21 |
| No cache of planes: every edge goes through its card | 12 |
| The near cells' cards and headers are not prefetched together | 11 |
| Exact anchors for every slab | 8 |
| Dictionary entries are not prefetched | 6 |
| Strides of at most 10 or 32; of 24, growing faster | 1; 4 |
| `prefetchnta`; known rows prefetched while cards come; headers, locks or owners prefetched | 0 |

| Rows prefetched | All first | 8 ahead | 16 ahead | 32 ahead |
|---|---|---|---|---|
| 10M × 96 | **130** | | 139 | |
| 300,000 × 256 | 112 | 105 | **99** | 97 |
| 200,000 × 768 | 157 | 130 | **128** | 133 |

The rest are from profiles taken minutes apart, so they are rough.

| Change | µs |
|---|---|
| The Bloom filter, for an exact table of 72 KB | 38 to 13 |
| Sigmas in single precision, with one square root: the walk's kernel | 28 to 16 |
| A scan asks a plain list what the walk has kept, and not a hash set | 4.4 to 1.2 |
| Finding records, once their pages' slots are prefetched together and later | 2.5 to 1.2 |

With AVX-512 switched off, and both builds sharing one core, a search took 203 to 240 µs against 189 to 222. NEON's speed is unknown.

## Wrong guesses
- **That prefetching early hides the wait.** In the loop that finds the rows, with 45 instructions each, a prefetch took 25 ns, and in a loop of its own 7. Nearly
  all samples fell on the instruction after it. We think that one which misses the TLB holds up retirement; this machine has no counters to show it.
- **That waits were the main cost.** Filling them gained nothing. A busy core runs some two instructions a cycle, and keeps nothing from one search to the next: even a table of 23 KB misses.
- **That an exact visited set could be made cheap.** With about 20 instructions an edge it still took 9 ns, mostly for loads from outside the L1 cache.

## The edges stay as they are
Dictionary edges take three bytes, and widen by a bit whenever a dictionary doubles past 4,096 entries. So none is dropped, any number of cells can be named, and
nothing stored had to change. Direct edges would need 35 bits at 10B, and a list of 21 would no longer fit a line. The dictionary costs about 6 µs a search.

## The roofline, and what is left
On this host a miss takes 307 ns alone and 7.9 ns in a batch of 256. By estimate, 103 steps read 2,500 lines and wait 50 times, which is 35 µs. They took 93:

| Part | µs |
|---|---|
| Finding rows and cards, and prefetching them | 35 |
| The kernel, with its wait for rows, and taking out what passes | 17 |
| Lists and dictionaries | 12 |
| The beam and the frontier | 13 |
| The filter | 7 |
| Preparing scorers | 6 |

The prototype has 16 direct edges, keeps its best 16 in a register, has no sigmas, and takes no locks. Not built: a query that is rounded once for all anchors,
which could save the last row and part of the first; a beam in registers; and interleaved searches, which gave the prototype 10%.

[query-rounded-once.md](query-rounded-once.md) has what replaced the perfect hash, the planes and the scorers.
