# How much work a search does

## The problem

The [fast walk](fast-walk.md) took 194 steps at 10M for a recall of 0.993, and [1.3% of its searches fell back](fallback-tail.md) on scans that set the p99.

## Method

    python -m hard export CASES
    cargo run --release -p trellis-search --example hard -- --queries 300 CASES/*

All figures are counts, from ten servers in one process. A hard kind's *work* is its steps, plus one for each 80 codes scanned or 2 records read, and 60 for
each hand-off. Temporary probes recorded each walk's features, the best codes of its 400 nearest cells, and its remote edges, so that many rules could be
replayed offline. Every third case was held out. The two cases that need recordings were not run. The stand-in was imported before the router had levels.

## Results

| Stand-in, 10,000 queries | Recall; worst tenth | Steps | Codes scanned | Hand-offs | Fell back | p99 of steps + codes/150 |
|---|---|---|---|---|---|---|
| 10M, before | 0.993; 0.987 | 194 | 10,480 | 0.71 | 1.32% | 2,466 |
| **10M, now** | 0.983; 0.962 | 129 | 399 | 0.47 | 0.01% | 478 |
| 1M, before | 0.993; 0.990 | 155 | 5,209 | 0.91 | 1.02% | 1,457 |
| 1M, now | 0.989; 0.980 | 112 | 538 | 0.80 | 0.05% | 423 |

For skewed traffic we sent 400 queries to each of the 64 regions at 10M, and one of the 25,600 fell back. The sparsest twentieth has 0.977 at 1M and 0.963 at 10M,
so **at 100M it may be near 0.95**. Midpoints at 10M fall back in 8.6% of searches instead of 37%, and each of those still scans 640,000 codes.

| Hard kinds | Kinds | Least recall at k = 1, 10, 100 |
|---|---|---|
| Held out, blind, before the last three rows of the next table | 119 | 0.962, 0.954, not run |
| Fresh drawn cases, blind, before its last row | 137 | 0.960, 0.968, 0.953 |
| Grown by upserts, before its last row | 47 | 0.980, 0.967, 0.976 |
| Fitted and held out together; at k = 1 and 100 the 329 smaller, before its last row | 450 | 0.977, 0.964, 0.955 |

59 of the 450 are saved rows plus a little noise, which we added to test the home's scan. On the 157 kinds that ran under the old rules too, the median work is 0.95
of what it was. **So hard data is hardly cheaper.** A target of 0.8 takes 0.71 of the default's work, and no kind falls under 0.89.

## Each step

| Change | Why | What it gave |
|---|---|---|
| The slack falls in proportion to sightings, and no longer grows with the steps | Of the 1.32%, the island sign fired for 1.05, flat for 0.20 and far for 0.14. A long walk earned more slack, and then so many sightings that it passed for an island. | At 10M, 0.17% fell back, all by the far sign, and walks took about 115 steps. Hard kinds: 0.92 of the work. |
| The far sign needs 1.6 times as much if the results beat every centroid. Islands need 7.5 sightings and a gap of 0.25, not 7 and 0.3. | Such queries are beside a dense cluster. Their walks missed under 1%, against 6% for other far ones. | 0.17% to 0.03% |
| Among over 1,024 cells walks may be longer, and a flat one is not cut short | A scan there costs thousands of steps. | Midpoints that fell back as flat: 4.4% to 0.6% |
| An ordinary query does not scan its home | | 2,130 codes to 408, for 0.001 of recall |
| Candidates keep their sightings across hand-offs | Later holders had counted each once, however many edges led to it. | `flat-clusters-600k` rose from 0.953 to over 0.975 at a threshold of 16 votes. |
| A threshold of 15 votes instead of 10, a slack of 0.38 instead of 0.33, and only half of the results' centroid excess forgiven | A hand-off costs about a hundred steps. | 0.61 hand-offs to 0.48, for 10 more steps, at the same recall |
| A fallback's cells share a fixed gain, which falls with their rank | The baton went round for the last few of many. | Not measured alone. With all changes, a fallback at 384 dimensions makes 4.5 hand-offs instead of 5.2. Much of a long fallback's tour is needed: covering ten servers takes about four. |
| Candidates within 0.6 scales, not 0.8, and no centroid is read for a hopeless edge | | 409 candidates in a baton to 291, for 0.0006 of recall. At 0.4 there were 132, and sparse queries fell to 0.948. |
| For k under 10, nothing matters that trails the k-th by 0.6 scales | | With 0.15, a close match at 1M took 18 steps instead of 91. Ordinary searches for one cost what those for ten do. |
| At most 48 lists of far groups are scored at a time | They grew with the collection. | Not timed. Up to 48, nothing changes. |
| The threshold is 10 votes again in small collections | The held-out `counts-f16` lost 4.2% on servers that it never visited. | 0.954 to 0.966 |
| No query is beside a cluster under the dot product | Its results always beat the centroids. A test of scattered rows fell to 0.945. | It passes. |
| The threshold grows as k^0.8, not k, and the slack falls as k^-0.25, not k^-0.3 | Fresh cases lost 3.7% on unvisited servers at k = 100. | The worst fresh kind rose from 0.953 to 0.964, and the worst other from 0.955 to 0.963. |

## What failed

- **A stop from distances, which we expected to make fallbacks several times shorter.** We replayed twelve families of rules: by the last useful rank, by new finds only, by mean
  rank, and by centroids' scores. At equal recall none saved more than a ninth. Every one that saved a quarter put some kind under 0.95. Hard results are spread that
  widely. A *horizon* at 1.4 times the last useful cell's excess put `molecules` at 0.953, and at twice it saved about 2%. It is in commit 5a87c0e4.
- **Fewer signs.** A regression tree over 22 features chose the same two: the gap to an unreached cell, and farness. Without the far, island, flat or copies sign, some kind lost
  from 0.04 to 0.35. The other three serve tests of rounding, deletes and revocations. All seven stay.
- **Skipping the home by farness alone.** Curves, clumps and hubs fell to 0.953, with up to 3.3% of searches poor. Their results are far nearer than the home's centroid, or far
  farther, so those now scan too. At k = 1, saved rows plus noise then scored 0.9998 with either rule.
- **A cheaper k = 1.** Less slack and more votes saved 11%, and raised the kinds with over 0.5% wrong from 21 to 51 of 319. A lead of 0.15 saved 15%, but `molecules` fell to 0.85,
  since its walks ended before the trigger could see them. 21 kinds are still over 0.5%, where the old triggers, hand-offs and home scan gave 9. That is a price of this work.
- **A better estimate of remote gain.** At 10M, 29% of searches have a result that the first server lacks, so hand-offs cannot fall much further. No change to the votes' decay,
  weights or powers moved the loss at an equal share of hand-offs by more than a twentieth.
- **One penalty for all cells beyond the near ones,** which reads no centroid. It took about 0.04 more hand-offs for the same recall.

## What is left

- Under the dot product, every search still scores every partition's long vectors. Any of them may be the best, so a bound needs one merged list.
- Real text still falls back in 18% to 56% of ordinary searches, mostly by the island sign. Replayed, requiring a truly unreached cell cut that to a third, for 0.01 to 0.02 of recall.
- The coordinator does not finish the candidates that point back to its server. A prototype gained 0.005 in its worst slice on forty servers by that, for one more visit.
- Twenty servers, and a collection that has been replaced twice, were not measured with these rules.
