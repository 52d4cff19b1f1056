# What a visit costs, and a table of the slabs that it meets

## The problem
The walk and its rerank are over half of the search threads' time. [lean-visit.md](lean-visit.md) had concluded that only a new layout could make a code much cheaper to find and to score. The aim was half of what a visit computes.
**It was missed by far: a search takes 6% to 10% less CPU.** Nothing stored has changed, and a vector takes no more RAM.

## Method
    SEARCHES_RUNG=1 RAYON_NUM_THREADS=1 taskset -c 21 walk FOLDER --rows 5000000 --spread      # the example, once for each build, at the same time

That is ten engines in one process, at 96 dimensions in f16, without LTO, on a busy EPYC whose AVX-512 was hidden from the programs. The example now leaves the client's lookup out, and has the lists of far groups that servers have.
Builds that share a core meet the same noise, but their ratio still moved by 3% from one run to the next. Instructions and misses were counted by callgrind, at 1M, where a search makes 1.87 visits.

## Where a search's work is
At 5M and rung 1. The times are of the old build on a calm core, where the mean was 157 µs.

| Searches | Share | Mean µs |
|---|--:|--:|
| No hand-off and no scan | 53% | 84 |
| One hand-off; two; more | 19%; 6%; 2% | 167; 272; 442 |
| With a scan, usually of the home, and no hand-off | 8% | 127 |
| With both | 12% | 247 to 682 |

| Visit | For each search | Steps | Rounds | Seeds | Codes, with scans | Edges that leave | Slabs met |
|---|--:|--:|--:|--:|--:|--:|--:|
| First | 1 | 129 | 13 | 64 | 2,160 | 240 | 112 |
| Later | 0.56 | 24 | 3 | 202 | 490 | 126 | 60 |

So a later holder already only continues. It scores a quarter of the codes, but starts, judges and packs as the first does.

**The roofline.** A search reads about 1,900 rows, and 600 lines of lists, dictionaries and cards. At 8 ns each in a batch that is 20 µs. Its 15 rounds each wait for a list, a dictionary and the first rows, which is 11 µs more.
By our count of the tightest loops, a code needs 70 instructions, an edge 20, and the rest of a visit 100,000. That is 350,000, or 30 µs at three a cycle. **So the limit is about 60 µs on a calm core, and a search takes about two and a half times that.**

## The design
A walk meets fifteen vertices for each slab. So the accessor numbers the slabs that a query meets, in a hash table of 4 KB (`graph/src/access/met.rs`).
- **The product of the query and the anchor is made once for a slab,** so a code takes two products and not three. Scores are the same to the bit.
- **A vertex on a known slab takes one lookup and no branch.** One subtraction tests both that it is on that slab and that its slot exists.
- **Those rows are fetched while the new slabs' cards are,** and scored while the new slabs' rows come. The kernel prefetches 4 KB ahead as it goes, at any width.

## Each change
Each figure is the mean time over the old build's, in one run. Recall was 0.985 in all of them.

| Build | Ten engines | One engine | Thousands of instructions |
|---|--:|--:|--:|
| The old one | | | 1,143 |
| The table, two products, and one pass less to choose a stride | 1.00 | | 1,070 |
| Known slabs first; bit masks to choose; one bound on the errors of a list of far groups | 1.03, 1.04, 0.97 | 0.91 | 1,053 |
| The table is fetched at the start | 0.95 | 0.91 | |
| Near cells are numbered at the start; the filter takes its bits from a table | 0.92, 0.95 | | 1,042 |
| The kernel prefetches 48 rows ahead; 64 | 0.90, 0.95; 0.94 | | |

The last build also leaves other servers' slabs out of the table. It was run alternately with the old one on an idle 32-core EPYC without AVX-512, with LTO, at 10M and with all 32 threads busy:

| µs | Old | New |
|---|---|---|
| A search in one process | 321, 324, 345 | 297, 291, 325 |
| One that stays on its server and scans nothing | 187, 189, 202 | 167, 164, 184 |
| A linking search | 253, 255, 280 | 241, 250, 274 |
| A search on ten real servers, flat out (and its steps) | 527 (173), 403 (141), 535 (165) | 480 (167), 520 (172), 480 (163) |

**The real servers' runs do not settle it.** Their traffic was skewed, and each met another hot region, so the second pair is not of the same work. The other two pairs show about a tenth.

**On that host the gain is the overlap, and not the table.** In one run each, a search took 322 µs with all of a round's rows prefetched first, 285 with 64 ahead, and 290 with 24. With `prefetcht1` it took 323 against 295, and with `prefetchnta` 334.

65 kinds of 21 cases from `tests/hard` were run at rung 1 and k = 10, with 300 queries each. None lost more than 0.0004 of recall. The other cases were not run.

[dropped-prefetches.md](dropped-prefetches.md) has why prefetching all rows first was slow, and what replaced this overlap.

## What failed
The switches are in [met-slabs-trials.patch](met-slabs-trials.patch), against 4f01fd4a.

**Scoring fewer codes.** A *late* source is one that is not among the best 30. Every rule for its edges lies on the line that the slack alone traces, or under it. These are of 5,000 queries.

| Rule | Steps | Codes | Recall | In the sparsest tenth |
|---|--:|--:|--:|--:|
| None; with 0.75 of the slack; with half | 143; 123; 108 | 1,840; 1,620; 1,450 | 0.985; 0.981; 0.976 | 0.972; 0.958; 0.940 |
| Only a late source's first 14 edges; the same with 1.2 times the slack | 148; 173 | 1,510; 1,700 | 0.979; 0.983 | 0.955; 0.968 |
| Only its first 10, with 1.2 times the slack | 180 | 1,440 | 0.973 | 0.926 |
| Its targets are scored when a second edge leads to them, with 1.3 times the slack | 169 | 920 | 0.967 | 0.913 |
| The same beyond its first 8 edges, with 1.15 times | 156 | 1,240 | 0.975 | 0.938 |
| Strides of at most 8; of at most 4 | 133; 126 | 1,730; 1,640 | 0.984; 0.982 | 0.970; 0.970 |
| A fixed beam of 64 | 81 | 1,090 | 0.968 | 0.883 |

A step costs about as much as nine codes, so the fourth row is dearer than half the slack.

**Smaller code.** In callgrind's model of an L2 cache of 256 KB, a search misses 6,200 lines of instructions, as many as of the data that it reads. So we compiled the search crate for size. It took 21% longer.

**Other prefetches.** On the busy host `prefetchnta` for rows changed nothing. Without the prefetches of dictionary entries, a search took 2.5% longer there, and 2.5% less on the idle one.

**Wrong guesses.**
- **That the table would save 200,000 instructions.** It saved 70,000, and at first no time. Its own lines left the cache between two visits, and were then missed one by one. Clearing all of it at the start fetches them in order.
- That the anchor's product must be in the row. By our count, two products cost 11 instructions more than one, or 2% of a search, and a row has no room.

**Not built.**
- **Direct edges.** They need 35 bits at ten billion, so a list would lose a third of its edges or take a second line. Dictionaries cost about 3% of a search.
- **Scanning a block where the walk touches much of it.** A scanned code takes 3.5 ns and one behind an edge 34, but a walk touches under a hundredth of the slots in the slabs that it meets. [Scanning the home first](lean-visit.md#what-failed) has been tried.
- **Gains only when a hand-off is in question.** 44% of first visits end with a gain under 0.2. But those have few candidates, and all gains together take 6%.

## What stands in the way
No part is large, so halving a search means halving all of them. This is a profile of the first design on a busy core, as shares of 300 µs:

| Part | % | Of which waiting for memory |
|---|--:|--:|
| Scoring codes, and prefetching their rows | 17 | 10 |
| Finding rows | 11 | 4 |
| Reading edges | 6 | 4 |
| The filter | 5 | |
| The beam, the frontier and the reach | 10 | |
| Gains | 6 | 1 |
| Some 200 functions, none much over 3%: the start, the trigger, scans, the rerank, batons and the engine | 45 | not known |

The same build takes 157 µs on a calm core and 260 to 300 on one whose other thread is busy. Of instructions, what is left to gain in the steps is about 1% at a time. The waits for lists, dictionaries, centroids and records are still bursts that nothing overlaps, as the rows' were. Fewer visits and fewer steps are worth more:
a search that stays on one server and scans nothing costs half of the mean.
