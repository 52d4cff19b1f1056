# One walk, one trigger, one fallback

## The problem

At d7f54cc every search sampled 32 cells, asked a fitted ensemble whether to stop, and then climbed a ladder of special scans. Servers
spent 1,000 µs on a search at 10M. A C++ prototype, with the same memory for a vector, kept every slice of queries over 0.95 in 38 µs.
It expanded what scored within a *slack* of the tenth result, and a second prototype added a trigger and one fallback for hard data.

The aim was 80 µs in one process. **The rules were ported and keep the recall, but the aim was missed several times over.**

## Method

    python -m hard export CASES
    cargo run --release -p trellis-search --example hard -- --warm CASES/*
    RAYON_NUM_THREADS=8 cargo run --release -p trellis-search --example hard -- --warm --one-server -k 10 --rounds 5 CASES/standin-10m

The example runs real engines on an imported graph, by default on ten servers in one process. It gives thread CPU, with routing, encoded
hand-offs and reranking. **All times here are from a busy 32-core EPYC, in builds without LTO.** Old and new ran minutes apart, so only
large ratios mean anything. Most kinds have 500 queries. Every third case was held out until the constants were fixed.
The two cases that need recordings were not run.

## Results

| Imported | Kinds | Least recall at k = 1, 10, 100 | Median CPU over d7f54cc's at k = 1, 10, 100 |
|---|---|---|---|
| Fitted | 281 | 0.956, 0.970, 0.964 | 0.53, 0.61, 0.83 |
| The same, grown by upserts (12 cases) | 48 | 0.992, 0.989, 0.968 | 0.64, 0.69, 0.89 |
| Held out, blind | 110 | 0.958, **0.815**, **0.902** | not measured |

The fitted rows predate the last four rows of the next table, and the two fixes below. Whole replies are spoilt more often than before: at k = 1, 14 fitted kinds
had over 0.5% of their searches wrong, against 5. At k = 10 it was 2, against none. One search in 500 of `nested-shells` `core` was newly partial.

**The held-out third found two real misses.** Queries beside a later clump of 5,000 scored 0.815 at k = 10. The clump lay in the 5th to 21st
nearest cell, too near its centroid to be listed, and the walk never reached it. The old samples had hit it by its size. The anchors of the
near cells on a holder are now hints, which gives 0.991. That figure is not blind. The likely root is that linking no longer keeps
copies out of its beam, so a large clump links only to itself. That is untested, and not mended.

Queries for a deleted tenant scored 0.902 at k = 100. Their results lay on several islands, and the island sign compared those with the
emptied home. A home whose centroid is far nearer than the results now triggers, which gives 0.998 and adds no scan at 1M. That is not blind either.
Two misses in 110 kinds suggest that other data holds more. The trigger has grown from three signs to seven, and one rule for them all is yet to be found.

## Each step

| Change | Why | What it gave |
|---|---|---|
| The prototypes' rules as they were | | At k = 10, median CPU 0.86 of the old. One kind was under 0.95: `flat-clusters-600k`, 0.934, lost to hand-offs. |
| The fallback skips cells whose border is beyond 0.7 of the last result's distance. The flat sign is also tested at step 250. Tombstones trigger instead of earning steps. | In few dimensions the trigger fired needlessly, and scanned up to 186,000 codes. Among tombstones, walks took 7,000 steps. | 0.86 to 0.71, together |
| Each edge votes, and not each remote vertex | Small clusters have few distinct neighbours. | 0.934 to 0.948 |
| A candidate's centroid is compared with the results' centroids, and not the home's | Where results lie in far cells, centroids say little. | 0.950 to 0.968, for 0.84 hand-offs at 1M instead of 0.77. A lower threshold needed 0.92 for the same, and a lower weight 1.09 for 0.972. |
| A walk whose edges stay in a few cells scans those and stops | It took 600 steps inside one clump. | Searches in tight clusters score under 10,000 codes again. |
| The fallback's patience counts from the last useful cell at any rank, and is longer among small cells | | `molecules` `new-scaffold` rose from 0.954 to over 0.98. |
| A long walk triggers if even the 16th centroid is far nearer than its results | Queries near the mean of small clusters never triggered. | 0.89 to over 0.95 |
| Patience is `2 × last + 24`, where the prototype had 3 | The test of queries outside every cluster allows 150,000 codes, and it took 188,000. | It passes. |
| A code with no error may tie with the bound that it has set | A clump's anchor vertex was dropped when lucky codes preceded it. | The 0.956 above rose to 0.99 or more. |
| Near duplicates among the results trigger | A copy's radius is large, since few of its edges go to other copies. | With 20 copies of each row, 0.975 to over 0.98 |
| Replicas are found by a table | A binary search mispredicted for each cell. | 203 to about 190 µs at 1M, in two alternations |

## Decisions

- **The home is still scanned,** after the walk. The prototype measured that at 6 µs. It is what finds a saved outlier from a noisy query, whatever its edges.
- **The visited set is exact,** where the prototype had a Bloom filter. A reply with fewer than `k` hits claims to be the whole collection.
  The same table counts sightings. It takes about a tenth of a search. It was [replaced later](walk-machinery.md).
- **Every score comes with its error.** One test, `score − z·σ` against the k-th least `score + z·σ`, replaces the pool and its special cases.
  A search at 10M reads 17 records in one batch.
- **An exact search is a sifting** with a cursor for each partition, which reads every record within six standard deviations.
- **The checks for rounding stay.** The old tests of large coordinates need them.

## What failed

- **Judging "far" under the dot product by each result's own length.** It spared tight clusters a needless fallback, but data with a common
  mean fell to 0.83. The greatest length stays, and results that lead the near cells clearly are exempt.
- **A tie among an earlier holder's vertices** made the next holder sift, once copies were no longer kept out of the beam. Only a test's bound on reads showed it.
- **I expected the prototype's cost for a step.** See below.

## The roofline, and what is left

At 10M an ordinary search takes 177 steps and scans 8,100 codes, of which about 2,400 are in its home. Its recall is 0.997, and 0.992 in the
worst tenth. Sparse queries have 0.992 and midpoints 0.999. By the prototype's prices, 9 to 30 ns for a batched miss and 6 ns for a line in sequence,
the rows of at most 3,700 edges and those scans come to 80 to 160 µs. It measured 389 µs, on a graph with no stored radii.
So even at the roofline, these constants would miss the aim. At 1M, with radii, it takes 190 µs, and the profile is flat:

| Part | Share |
|---|---|
| Scoring kernels, and preparing the query for each slab | 17% |
| Finding slabs, rows and edges | 18% |
| The visited set, the frontier and candidates | 27% |
| All else, each part under 3% | 38% |

In order of likely gain:

1. **Spend the margin.** The slack of 0.33 was fitted at degree 16 with no scan of the home. At degree 21 it gives 0.997 where d7f54cc gave 0.977.
2. **Trigger less at scale.** Midpoints at 10M scan 200,000 codes, and take over three times their old CPU.
3. **Fallbacks overshoot.** Most hard kinds end at 0.999, having scanned as much as before.
4. **The first holder still scores every partition's list** of far groups and long vectors. Later holders no longer do.
