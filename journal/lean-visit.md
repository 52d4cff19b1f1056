# A leaner visit

## The problem
A search at 10M cost 646 µs flat out, and the floor is about 100. A prototype's kernel for one shape of data had taken 42 µs for its steps, against 60. The aim was that kernel's speed in the only walk,
and as much again from what surrounds it. **It was missed: a search takes 5% to 7% less CPU with AVX2.**

## Method
    SEARCHES_RUNG=1 RAYON_NUM_THREADS=1 taskset -c 5 walk FOLDER --rows 5000000 --spread      # the example, once for each build, at the same time

That is ten engines in one process, at 96 dimensions in f16, built without LTO. The host was an EPYC with AVX-512, at load averages of 60 to 130. Builds that share one core agree to about 2%. Run in turn on eight
cores, the same two differed by anything from +1% to −20%. For AVX2, the detection of AVX-512 was edited out. Instructions were counted by callgrind, at 600,000 vectors.
**Real servers were profiled before these changes, but not measured after them.**

## Where the time went
Ten real servers at 10M, as shares of a job, without LTO. They shared eight cores and had just restarted, so their rungs were high.

| Part | % |
|---|--:|
| Finding rows and scoring them; reading edges | 19; 7 |
| The filter, the beam and the reach | 11 |
| Scans | 8 |
| Gains | 8 |
| Rerank, with its shortlist | 8 |
| The far side; diffuse cells; hints | 6; 2; 3 |
| All else, each part under 2% | 28 |

**The roofline.** At rung 1 a search takes 128 steps, and by estimate misses 3,400 cache lines. At 8 to 10 ns each in a batch, that is 30 µs. It also runs a million instructions, which are 100 µs at three a cycle,
and far more on a core that two threads share. Over half of the time in `RowQueue::fill`, and over a third in `gain::estimate`, is spent stalled on prefetches. The two costs add up, since they hardly overlap.

## Each change
| Change | Time, with AVX-512 | Thousands of instructions |
|---|---|---|
| Searches and linking share one `Round` and one `Beam`. The visited set lists every vertex that it meets. | +1% | |
| Lazy own points, no second distances for diffuse cells, distances from stored bytes, earlier prefetches of records, a spare scratch, gains thinned in place | −2% to −3% | |
| One codegen unit for each of the three crates | −3% | |
| The five below together | +2%, in one run that scanned more | 1,076 to 974 |
| Edges become keys eight at a time | | 74 to 36 |
| A cheaper hash: the filter's probes; the sightings | | 27 to 17; 20 to 15 |
| A scan keeps its weights in registers | | 49 to 37 |
| Cards are found as a batch is divided; the frontier is fed by masks | | 112 to 107; 39 to 33 |
| Votes with fewer calls | | 70 to 54 |

| All of them, with AVX2 | Mean µs before | After | Recall |
|---|--:|--:|---|
| Rung 1 | 219, 200 | 208, 185 | 0.9856 to 0.9858 |
| Rung 4 | 826 | 784 | 0.9974 to 0.9973 |
| k = 100 | 723 | 675 | 0.9881 to 0.9882 |
| Linking | 205 | 199 | |

Each row ran on another core at another time, so compare only within one. Only the new hash changes what a search finds.

## What failed
**Better entries, and other strides** ([patch](lean-visit-entries-and-strides.patch)). A scanned code costs a twentieth of one that an edge leads to, so a scan of the home might replace a walk's first steps.
It does, but those steps had been finding results too. Every variant lies within 4% of the line that the slack alone traces. These are at rung 0:

| Variant | Steps | Recall | Time |
|---|--:|--:|--:|
| None | 115 | 0.9803 | |
| A third more slack | 127 | 0.9841 | +8% |
| Enter at the home's best 16 | 92 | 0.9761 | −4% |
| The same for two cells, with a first stride of 8 | 83 | 0.9753 | −7% |
| Enter at the best 32, with strides of 16 to 24 and a fifth more slack | 118 | 0.9825 | +1% |
| Strides of at most 8; of at most 24 | 105; 125 | 0.9782; 0.9826 | +2%; +5% |
| Strides that grow to 32, with half the slack | 143 | 0.9808 | +8% |

**Wrong guesses.**
- That allocations and clones mattered. Much of their share came from the incremental profile, which inlines little. Compare builds with `CARGO_INCREMENTAL=0`.
- That a fifth of the instructions could be taken out of a round. Finding cards went from 65 for each vertex to about 60, since the joined loop runs out of registers.

**Not built.**
- Gains from a bound, before any centroid is read. It would spare about a third of visits 3.5%, and cost the others a second count.
- Skipping a trial's slabs by the triangle inequality. The stand-in lies on a sphere, where by estimate the bound excludes almost nothing.
- A rerank inside the walk. Once records are prefetched early, the whole rerank is 3% in one process, and that would be a second path for it.

## What is left
A code costs 85 instructions in the kernel and 60 to find. Both fall much only with a new layout: the anchor's product in the row, and edges that name a card. At k = 100, keeping 300 vertices in order takes a tenth of the instructions.
Of the 200 µs above, no other part has more than 7%.
