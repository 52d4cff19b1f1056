# Earning rungs by the spread of misses

## The problem

With [the first evidence](evidence.md), the rated load fell to 0.92 of 5b5237a6's. Searches had a recall of 0.994 for a target of 0.95, and made 1.1 to 1.2 hand-offs. Nobody had counted their rungs at 10M.

So we recorded each search at every rung, with ten servers in one process: 8,000 new queries, 6,000 hidden rows and 150 [blends](bug-219-blends.md) of the 10M stand-in, and eleven hard sets. Rules were then replayed on the records.
*Cost* below is a model of a real server, in µs: 170, and 0.9 a step, 0.007 a scanned code and 200 a hand-off.

| Rung, as it then was | Recall; sparsest tenth | Steps | Hand-offs | Cost |
|---|---|---|---|---|
| 0 | 0.979; 0.954 | 121 | 0.42 | 372 |
| 1 | 0.985; 0.971 | 135 | 0.52 | 405 |
| 2 | 0.988; 0.978 | 143 | 0.66 | 440 |
| 3 | 0.994; 0.986 | 154 | 0.91 | 518 |
| 4 | 0.998; 0.994 | 179 | 1.51 | 713 |
| The old rule, under a load of 0.6: rungs 3 and 4 | 0.997; 0.994 | | 1.31 | 713 |
| The old rule, saturated: rungs 1 to 4 | 0.991; 0.988 | | 0.86 | 568 |

Those hand-offs match the real servers', at the rated load and flat out. The causes:

- **Servers at their rated load were not "saturated".** A driver is full long before its server's four threads are 60% busy. So the tight aim applied, and threads near a fifth of their time could still take rung 6.
- **The worst of seven bins decided,** and each had to miss under half of what is allowed. Hidden rows also miss more than new queries do: 2.9% against 2.1%.
- **The Chernoff bound takes every miss for a whole one.** At k = 10 most are tenths. That sent 7% of searches to rung 4.
- **Two bins of under 90 trials meant rung 7.** Those 0.7% of searches were a tenth of the cost.

Only 0.5% of searches were triggered, so the triggers were not to blame.

## Why not just aim lower

The old rule's waste was also what protected hidden kinds. `scenes-with-objects`' strong objects fall in the same bins as that collection's harder rows, and miss three to five times as much as those.
We guessed that a joint measure of novelty would single them out. It does not: only 21% of their misses are beyond the 97th percentile of the rows' Mahalanobis distances, and 18% of `translated-topics`'.

What does differ is the collections' own rows. The stand-in's misses are spread thinly over all queries. Theirs are in a few queries that miss much, which are a hard kind in miniature.

| Hidden rows, % at rungs 0 to 4 | Mean miss | Root mean square of the queries' chances to miss |
|---|---|---|
| The stand-in | 2.9, 2.1, 1.7, 0.9, 0.4 | 4.0, **2.8**, 2.3, 1.3, 0.6 |
| `scenes-with-objects` | 1.9, 1.6, 1.4, 0.9, 0.4 | 6.3, 5.6, 5.4, 3.9, **1.2** |
| `translated-topics` | 0.9, 0.7, 0.7, 0.5, 0.3 | 4.4, 4.0, 3.9, **2.9**, 1.9 |

By the mean the stand-in is the hardest of the three, and by the spread the easiest. The spread is the mean of m(m − 1/k), scaled: how often two results of one query are missed together. Its sums add and fade like the others.

## The rule

No search goes below its collection's *floor*: the lowest rung, up to 4, at which the spread is within 0.64 of what is allowed, and the mean within a half. Bins then need less margin. A bin's mean may be 0.7 of what is allowed,
and its bound uses its own squares. A bin of under 90 trials takes rung 3, and two bins of under 30 mean rung 7. There is one aim at every load.

Each kind is a vanishing share of the stream here, and has 600 queries.

| Rule | Stand-in: cost | Hand-offs | Recall; sparsest tenth | The two worst hard kinds |
|---|---|---|---|---|
| Old, saturated | 568 | 0.86 | 0.991; 0.988 | **0.940**, 0.960 |
| The new bins without the floor | 436 | 0.60 | 0.986; 0.977 | **0.922**, **0.944** |
| **With the floor** | 439 | 0.60 | 0.987; 0.977 | 0.967, 0.968 |
| With the old rare bins, and blends at odds of 30 and not 100 | 499 | 0.62 | 0.987; 0.978 | 0.968, 0.968 |
| With a floor at 0.5 | 463 | 0.70 | 0.989; 0.981 | 0.967, 0.976 |

The limit of 0.64 was chosen on these sets. A kind that has no likeness among the rows, and no rare sign, is still unseen.

**That margin was too thin.** Among 150,000 scenes with one partition lost, full replies to strong objects then had 0.945, since a lost partition is judged by few votes and costs them a little more.
So a bin of under 90 trials now takes two rungs more than the floor. That is still rung 3 on the stand-in, and rung 6 for the scenes, whose strong objects then have 0.990, and 0.981 to 0.992 without one of three partitions.

## Spare time and trials

Rung 6 is now spent only while a server's load is under 0.1. That load includes messages, which the thread's own measure of its jobs left out.

Trials took 8% of the servers' CPU, since their 3% was of all threads' time, and servers used under half of that. They now take 1% unless the evidence is thin. At 28,000 searches a second the monitor's threads took 13 µs a search, or 2%.

## The low rungs

The hand-off rule is well calibrated: a search that stays loses about 0.05 of its results for each unit of gain, from 0.1 to 5. So only the rungs' mix was changed. These are hidden rows' spreads, and new queries' hand-offs.

| Slack ×; votes × | Spread, % | Steps | Hand-offs |
|---|---|---|---|
| 0.8; 1.5, the old rung 1 | 2.8 | 135 | 0.52 |
| 0.8; 0.6 | 3.8 | 134 | 0.34 |
| 1.0; 0.6 | 3.1 | 151 | 0.38 |
| 1.0; 1.2 | 2.3 | 152 | 0.51 |
| 1.2; 0.6 | 2.5 | 172 | 0.41 |
| 0.8; 1.2, and a scan of the home | 2.3 | 136 | 0.54 |
| 0.8; 0.6, and half the centroid's weight | 2.8 | 135 | 0.52 |

Steps run on any thread, and hand-offs on the busiest. So rungs 0 to 2 are now 0.6; 0.8, then 1.0; 0.8, and 1.0; 1.5.

## On real servers

Ten servers on 32 cores of an AMD EPYC, with 10M rows as f16 and skewed traffic, held for 20 s. The new figure is one run of 18cb7a4d, just after all servers were restarted, and before rungs 0 and 1 were reshaped.

| | Before | After |
|---|---|---|
| Rated load | 17,056, 17,563, 17,563 | 26,813 |
| Recall | 0.994 | 0.984 |
| Hand-offs | 1.1 to 1.2 | 0.57 to 0.66, in holds at 28,000 and 25,000 |

Straight after the import, at 25,000 a second, 91% of 1,500 searches ended at rung 1, 1% at 2, 6% at 3 and 1.6% higher. At 28,000 the machine was 38% idle, and each server's driver 98% busy, polling included.

A fixed rung 0 would cost 15% less than the earned ones. So little more is to be had from the choice of rungs.

## The hard suite

`cargo run --release -p trellis-search --example hard` now has each collection earn its evidence, and searches every kind at its earned rung, as a vanishing share of a busy cluster's stream.
At e147f527 it got through 158 rows of 17 cases in the time that it had, with 400 queries each, at k of 1, 10 and 100. At 10 and 100 the least recall was 0.980. At k = 1, six rows had over 0.5% of searches under a half.

One of those was under the target: `hybrid-catalogue`'s `brand-elsewhere`, at 0.945. All 1,500 of its queries give 0.961, and 0.954, 0.971 and 1.0 at rungs 6, 7 and 8. So for one result, two bins of under 90 trials mean rung 7 again, which gives 0.966.
The fallback's own stopping rule limits that kind.

On five real servers of a quiet host, `weighted-homes` had at least 0.997, but 21 of 1,500 `sliders` searches were still partial. The cause is unknown. The saturated runs' tables were lost, and one row of `translated-topics` failed one of the tool's limits.

## Not done

- **Three sets at 3M rows** did not finish in time, so the floor is unmeasured there.
- **Real text.** `python -m hard run --set prose` has 2.9M windows of documentation under potion-base-8M, and a tenth of them. Only the tenth was measured, by replay: 0.994, 0.992 and 0.990 for texts, phrases and words.
  Its floor is rung 0, but 45% of ordinary searches are triggered, two thirds of those by diffuse cells. They make the cost four times the stand-in's.
- **Wider linking.** [wide-linking.patch](wide-linking.patch) has each builder link four cells both as usual and four times as widely, and go on widely if the usual way misses 5% of the nearest. It compiles, and has never been run.
- **Unpinned shadow searches stay,** since servers of format 8 send them during an upgrade.
