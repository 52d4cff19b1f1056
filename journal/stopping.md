# When a search stops

## The problem
At 48edeca a collection's beam was calibrated on its typical query, and a monitor scaled it for each server. Other kinds of query lost
recall in replies marked full. On a real cluster, 42 of 101 rows of the first set in `tests/hard` missed the target, and queries between
tight clusters scored 0.60. The monitor reported 0.96 meanwhile, since its thorough search had the same blind spots. Other queries took
thousands of steps for a recall that nobody had asked for.

Two causes were not about effort at all: see [near-duplicates.md](near-duplicates.md) and [long-vectors.md](long-vectors.md).

## How it is measured
A *case* is a collection's history and several *kinds* of query. Each kind must reach a recall of 0.95 by itself, and at most 0.5% of
its searches may be *poor*, which is to score under 0.5. There are four sets of cases that were fitted to, 202 more that are drawn at
random, and one set that is held out. So are the stand-in's cases, since [the second fit](#the-second-fit). Every set but the first was held out once, and the figures of its first run are given below.

    scripts/fit-stopping WORK 0 --fixed             # all but the held-out set, in one process
    cd tests; python -m hard run --set unseen       # one set, on a real cluster

## One currency
The target allows a search to miss a share of its results. The walk, the reads and the hand-offs each estimate what they leave
undone in that unit, and go on until it fits their part (`effort.rs`). So there is nothing to calibrate, and a new collection's first
search is as good as its millionth. For reads the estimate follows from the codes' error. The walk's is the hard one.

## The rules that were tried
All can be run at 4f72d3e, where `TRELLIS_STOPPING` chooses. *Slack* is distance-adaptive beam search: stop when no candidate is
within a factor of the k-th distance. *Formula* is a hand-made estimate from the same evidence as the model's, with a safety factor.

| Rule | Kinds under 0.95, of 133 fitted | Steps | Of 44 held out | Steps | Stand-in at 1M: recall, steps |
|---|---|---|---|---|---|
| Slack of 0.2 | 5 | 136 | 8 | 206 | 0.977, 65 |
| Slack of 0.3 | 3 | 242 | 7 | 462 | 0.986, 137 |
| Formula | 8 | 31 | 16 | 44 | 0.983, 75 |
| Formula, times 3 | 1 | 52 | 6 | 89 | 0.990, 137 |
| One small network | 0 | 29 | 12 | 47 | 0.987, 79 |

Steps are geometric means over the kinds. Slack took up to 16,000 steps where distances are concentrated, and still stopped at once in a
local minimum. That is the weakness of every rule that looks only at the walk: a walk that has settled in the wrong cluster looks just like
one that has finished. Only the router knows that there are other cells which it has not explored.

So a hard search also **scans** cells, which does not depend on the graph. It widens its beam or scans, whichever should find more for its
time. Between the clusters of `clusters-128` that took the steps from 510 to 38. On the stand-in it neither gains nor loses.

## One network did not generalize
We chose the network, and then ran the third set: 20 of 88 rows missed, the worst at 0.61. The network was confidently wrong on evidence
unlike any that it had seen. Most of those cases had rows that are sums of attributes, and queries that lack the largest one, so 60 such
cases are now drawn at random too.

We recorded whole walks of 942 kinds with 64 candidate inputs, and cross-validated by data set. These are the kinds whose walk would miss
over 3.5%, with every rule set to the same work on the stand-in:

| | Kinds that miss |
|---|---|
| The network as it was | 60 |
| Fitted to the wider data | 30 |
| With the yield: how many of the best were found in the later half of the work | 23 |
| The mean of several such networks | 20 |
| Each fitted to a bootstrap sample of the data sets, plus two standard deviations | 14 |

Disagreement between the members is what finds unfamiliar data. A least number of steps gave nothing. Using all 64 inputs was worse
than using 25, and so was an estimate of each cell's tail from its samples.

The fourth set then chose how many standard deviations to add. It has 47 kinds, to which the stand-in's 5 at 10M are added:

| | Under 0.95 | Too often poor | Stand-in at 10M: recall, steps |
|---|---|---|---|
| One network | 5, the worst 0.83 | 14 | 0.982, 100 |
| The ensemble's mean | 6, the worst 0.90 | 9 | 0.963, 66 |
| Plus 1.5 deviations (chosen) | 0 | 3 | 0.978, 85 |
| Plus 3 | 0 | 2 | 0.988, 104 |

## The held-out set
With the design fixed (b298f24, less its routing for the dot product), eleven of the twelve data sets reached 0.95 in every kind, at k of 1, 10
and 100. One of their 42 kinds had 0.6% of poor searches at k = 1. The twelfth,
`log-lines`, fell to 0.56. It is near duplicates of unit length, searched by dot product, which is an everyday thing to do.

Half of that was a flaw in routing ([long-vectors.md](long-vectors.md)). To see the rest we drew 24 more such cases, and 15 of their 100
kinds missed. The same rows did far better under cosine. The model had been told whether the metric was the dot product, and had learnt
to stop earlier if it was. It is no longer told, and those cases and `log-lines` are now fitted to.
A more exact ranking of cells under the dot product, which we tried first, gained nothing and took a fifth more steps.

## Queries near the mean
An [audit](../docs/audit.md) then sent queries near the mean of clustered data, which are about equally far from every cluster, and got 0.83 to 0.92. No
fitted kind was like that. So every drawn case now has such queries, and one more kind that is unlike any row. Of the 1,550 kinds at k = 10, 14 then scored
under 0.95, the worst 0.70. There were three remedies:

- **Scan the rest.** Once a walk has taken as long as it would take to scan all that is left on its server, it scans that. This is the ski-rental rule: it at most
  doubles the time, and leaves nothing to estimate. By itself it took the audit's case from 0.85 to 0.93. It does nothing for a large collection.
  It now [looks ahead](bug-W3-deadline.md#where-the-work-went).
- **Fit again.** Five rounds left 6 kinds under 0.95. One of them did not move at all, however much its misses were made to count.
- **Believe the model about hand-offs.** In those searches it said that all results were elsewhere, but it could raise the formula's gains only a thousandfold, and
  they were 10⁻¹⁰. With no such limit the baton tries the near cells in turn. That mended the worst kinds, and cost queries between the stand-in's clusters
  more hand-offs on 40 servers: 5.7 for 4.5, and a p99 of 15 for 11.

## Hand-offs
The formula of [remote-scoring.md](remote-scoring.md) still ranks the partitions, with its constants fitted again. What they hold together
comes from a second ensemble, which also sees how the walk went. The baton moves on while that is more than the hand-offs' part of the allowance.

That part used to be whatever the walks had left, and a hand-off was skipped if it exceeded it only a little. The fit could not know that threshold, which ranged from 2% to 7%,
so easy queries left too much behind and hard ones made too many hand-offs. It is now one number, which the fit uses too.

## The second fit
The first fit (12996a2) gave the stand-in a recall of 0.986 for 2.8 times the CPU, although its misses were counted at half. Harder data gave the same evidence. And when we drew cases
of millions of rows, queries near their mean scored as little as 0.78.

**More evidence.** c34a90d records 36 more candidate inputs. We fitted to half of the data sets and replayed the walks of the other half, 1,848 kinds in all, with each rule's threshold set so that
the stand-in did the same work. These are the kinds whose walk would miss over 3.5%, with ensembles of four and three standard deviations added. One run each, and a count moves by about 8 from fit to fit. The script for this
comparison was not kept.

| Inputs | Network | Margins by size and kind | Kinds that miss |
|---|---|---|---|
| The 25 of the first fit | 16 units | | 83, and with 1.5 deviations 124 |
| All 61 | two layers of 32 | yes | 26 |
| ... without the stand-in among the fitted data | | yes | 44 |
| All 61 | 32 units | yes | 22 |
| 36 of them, chosen by a group lasso (kept) | 32 units | yes | 20 |
| ... and the yield, which had helped the first fit | | yes | 31 |
| ... without the number of dimensions | | yes | 43 |

The first row could not be made as lax as the others with three deviations, so 83 flatters it. The new inputs say where edges have led: a walk whose edges never enter the nearest cells is inside one
cluster, however settled it looks. Others give the size of the cells beside the query's neighbourhood. The margins make the model up to 3.5 times as careful for small collections and for queries unlike any row, where
care is cheap or rare.

**No stand-in.** The last row suggests that the model partly recognised the stand-in by its 96 dimensions. So that is no longer fitted to. In its place are twelve cases of the same general form, overlapping clusters on a
curved surface, with every parameter drawn at random (`embedded` in `drawn.py`). Without those twelve the members disagreed about the stand-in, and it took 106 steps. With them, replays cost it about the same whether or not
it was fitted to. It is still not a blind test: the inputs were chosen at equal work on the stand-in, and we set the fit's aims while watching its recall and cost.

**One result.** A search for one result used to ask the model about ten, and then to demand a twelfth of the misses. That is below what the model can tell, and with the new weights such searches took 961 steps at 1M. The model is
now told how many results are wanted, and is fitted to such searches. They take about 300 at 1M, where the first fit's took 575.

**No state.** The first fit kept a scaling for each kind in a file, and needed a search of every case to update it once. The fit now replays its traces after each of ten rounds, which takes a minute in all.

**Results in far cells.** In `large-14`, the results of a central query were in cells that the router ranked beyond the hundredth. The model knew that they were elsewhere, but each new holder had no near cell to start from, and
stopped. Sending the baton to any partition that it had not seen gave 0.74 to 0.95, and up to 19 hand-offs on ten servers. Asking the router for more cells before such a hand-off gave 1.0.

**What did not help.** On the stand-in at 10M, at equal recall, none of these changed the time of a search by more than its noise of 5%: scanning up to three times as readily or half as readily, and assessing more or less often.
Walking with no scans by choice took over twice the work, though the model had not been fitted to such walks.

## The service's own measure
A few live searches are repeated as a scan of the 1,024 nearest cells, which uses no edge (`recall_monitor.rs`). That gives the recall that is
reported. If it is too low, searches are made stricter. They are never made laxer, since easy queries say nothing about hard ones.

## Where it stands
These figures are from before a costly search [gave up its margins](bug-W3-deadline.md). Its work has fallen since, and at k = 1 more of
such searches are poor.

**Every kind reaches the target, but a few are still too often poor.** A *row* is one kind at k of 1, 10 or 100.

| | Rows | Under 0.95 | The worst | Otherwise too often poor |
|---|---|---|---|---|
| In one process, every case, at d266856 | 5,997 | 0 | 0.955 | 9 |
| On five real servers, imported, at 86a021a | 1,044 | 0 | | 3 |
| On five real servers, grown by upserts, at 86a021a | 1,032 | 3 | 0.904 | 14 |
| The first fit on five real servers, both ways | 2,088 | 12 | 0.901 | 36 |

The first row is mostly of fitted data. Of its nine, three are of the held-out set, all in `filament-web`. The real clusters ran 94 cases, all but the stand-in at 10M, and `tokens-in-context` only by import. They ran on eight-core VMs: `python -m hard run CASE --memory 3GiB --deadline-ms 1000`.
Three replies were partial and seven were errors, all after upserts. Those runs found [the fault across servers](near-duplicates.md), which d266856 mends. We then ran again eleven of the thirteen cases that had a failing row, and none was under 0.95. These
rows are left, the last two from the cases that were not run again:

| Case | Loaded by | Kind | k | Poor searches in 500, where 2 are allowed |
|---|---|---|---|---|
| `filament-web` (held out) | upserts | void | 1 | 11 |
| `two-modalities` | upserts | caption | 1 | 7 |
| `flat-clusters-l2` | upserts | central, axis | 1 | 6, 3 |
| `molecules` | upserts | new-scaffold | 1 | 6 |
| `clumps-in-standin` | import | by-100x0.001 | 100 | 4 |
| `clumps-later` | import | by-1000x0.15 | 100 | 15 |
| `fleet-metrics` | upserts | known-fault | 1 | 4 |

- A saved vector plus noise was found at least 499 times in 500, in each of 71 rows.
- With the first fit, in 16 cases, no kind fell short as 1% of a stream of easy ones, and the reported recall was within 0.01 for all 34 kinds (`--mixed --reported --stream-s 30`). That has not been run again.
- On 40 servers at 10M, ordinary queries make 1.9 hand-offs (p99 8), those between clusters 3.7 (9), and those in sparse regions **5.2** (10). The aim is 5 (12). At k = 1 the last two make 8.5 to 8.7.
- A search for one result is dear. At 10M on 40 servers an ordinary one takes 640 steps and scans 360,000 codes on average, since a hard one soon earns the scan of a whole server.
- At 100M, which is twenty times the largest fitted case, the stand-in has a recall of 0.976 with even traffic and 0.973 with skewed, for about 145 steps, 13,000 codes scanned and 0.8 hand-offs. That is on 20 servers, over 1,000 searches each:
  `trellis bench load --rows 100M --datatype f16 --seed 90211`, and `trellis bench run --rate 2000 --inserts 0 --deletes 0 --deadline-ms 1000 --seconds 10 --samples 1000`.
- **72 of 198 kinds take over twice the steps of the narrowest fixed beam**, in the first two sets at k = 10. The median is 1.4 times, and a tenth take over 4.6. The margins for small collections buy their safety with such steps.
  The stand-in's ordinary queries at 10M take 1.7 times.
- **The stand-in still pays over twice the CPU of 48edeca**, for a recall of 0.977: see [where-it-stands.md](where-it-stands.md#the-stopping-rule).

## What failed, and wrong guesses
- We expected a search to be able to judge itself from its scores alone. It cannot, for the reason above.
- The first ensemble took ten times the steps. Members that said 0.001 and 0.000001 counted as disagreeing wildly.
- The network never fell below a floor, so a strict search ran to the widest beam. Below 2% the estimate now falls with the beam's width.
- A search that had scanned all 12,000 rows of a collection still went on to the widest beam, and was then marked partial. It now knows that it is done.
- Later holders each worked as hard as the first, for a tenth of the results. A holder now answers only for its share.
- Scanning made an insert's search for edges far dearer, so that one only walks.
- Weighting each kind by its last score made the fit swing between two sets of failures. A weight that has proved too small is not tried again.
- Poor searches are nearly all one thing: a small cluster inside a cell whose centroid says nothing of it. Going from 3 samples a cell to 12 cut
  them by a quarter, and 30 did no better, because half of those cells are on a server that the baton never visits.
- We put the misses after a load by upserts down to cells that were changing. Watching one such collection showed its worst recall between two generations. What mattered was a graph whose rows had all been
  rewritten, which loses its long edges, so the fit now has such collections (`--way rewritten`). The other cause was [a fault of the shortlist](near-duplicates.md).
- We expected a well-calibrated rule to give the stand-in 0.955. It cannot: its sparsest twentieth must reach 0.95 too, and at a mean of 0.964 that twentieth has 0.949.
- Large collections count for more in the fit, in proportion to their size to the power 0.7.
