# When a search stops

## The problem
At 48edeca a collection's beam was calibrated on its typical query, and a monitor scaled it for each server. Other kinds of query lost
recall in replies marked full. On a real cluster, 42 of 101 rows of the first set in `tests/hard` missed the target, and queries between
tight clusters scored 0.60. The monitor reported 0.96 meanwhile, since its thorough search had the same blind spots. Other queries took
thousands of steps for a recall that nobody had asked for.

Two causes were not about effort at all: see [near-duplicates.md](near-duplicates.md) and [long-vectors.md](long-vectors.md).

## How it is measured
A *case* is a collection's history and several *kinds* of query. Each kind must reach a recall of 0.95 by itself, and at most 0.5% of
its searches may be *poor*, which is to score under 0.5. There are four sets of cases that were fitted to, 174 more that are drawn at
random, and one set that is held out. Every set but the first was held out once, and the figures of its first run are given below.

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
- **Fit again.** Five rounds left 6 kinds under 0.95. One of them did not move at all, however much its misses were made to count.
- **Believe the model about hand-offs.** In those searches it said that all results were elsewhere, but it could raise the formula's gains only a thousandfold, and
  they were 10⁻¹⁰. With no such limit the baton tries the near cells in turn. That mended the worst kinds, and cost queries between the stand-in's clusters
  more hand-offs on 40 servers: 5.7 for 4.5, and a p99 of 15 for 11.

## Hand-offs
The formula of [remote-scoring.md](remote-scoring.md) still ranks the partitions, with its constants fitted again. What they hold together
comes from a second ensemble, which also sees how the walk went. The baton moves on while that is more than the walks have left of the allowance.

## The service's own measure
A few live searches are repeated as a scan of the 1,024 nearest cells, which uses no edge (`recall_monitor.rs`). That gives the recall that is
reported. If it is too low, searches are made stricter. They are never made laxer, since easy queries say nothing about hard ones.

## Where it stands
**Not every kind reaches the target yet.** These runs are of 4cd4d95 and 12996a2, which search alike. A *row* is one kind at k of 1, 10 or 100.

| | Rows | Under 0.95 | The worst | Otherwise too often poor |
|---|---|---|---|---|
| In one process, the five sets | 1,548 | 0 | 0.958 | 6 |
| In one process, the drawn cases, without k = 1 | 2,152 | 3 | 0.917 | 9 |
| On five real servers, imported | 1,044 | 1 | 0.901 | 11 |
| On five real servers, grown by upserts | 1,044 | 11 | 0.901 | 25 |

The real clusters ran 94 cases, all but the stand-in at 10M, on eight-core VMs: `python -m hard run CASE --memory 3GiB --deadline-ms 1000`. No reply was partial, and
two were errors. At k = 1 every miss is poor, and 24 of the 36 rows in the last column are of that k. These are the kinds under 0.95:

| Case | Loaded by | Kind | Recall at k = 1, 10, 100 |
|---|---|---|---|
| `tenant-tags` | upserts | all-tenants | 0.986, **0.901**, **0.938** |
| `strange-queries` | import | central, which is nearly one query sent 500 times | **0.901** at 10 |
| `flat-clusters-l2` | upserts | central | 0.986, **0.908**, **0.937** |
| | | axis | **0.947** at 10 |
| `tight-blobs` | upserts | between | **0.930** at 1 |
| `molecules` | upserts | new-scaffold | **0.942** at 10, **0.937** at 100 |
| `news-topics` | upserts | digest | **0.940** at 10 |
| `nested-shells` (held out) | upserts | core | **0.942** at 100 |
| `two-modalities` | upserts | caption | 0.968, **0.943** at 10 |

All but one are searched straight after a load by upserts, while the cells are still being planned and vectors moved. The fit has never seen that state: its upserted
collections get their final cells first. That is the likely cause, and it has not been shown. The next step is to fit to collections in the middle of their growth.

- A saved vector plus noise was found at least 499 times in 500, in each of 72 rows.
- In 16 cases, no kind fell short as 1% of a stream of easy ones, and the reported recall was within 0.01 for all 34 kinds (`--mixed --reported --stream-s 30`).
- On 40 servers at 10M, ordinary queries make 2.0 hand-offs (p99 9), those in sparse regions 5.2 (10), and those between clusters 5.7 (15). The aim is 5 (12).
- Steps have not been compared with those of the narrowest fixed beam since the ensemble was chosen.
- **The stand-in pays 2.8 times the CPU**, for a recall of 0.986 where 0.95 would do: see [where-it-stands.md](where-it-stands.md#the-stopping-rule).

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
- The stand-in is among the cases, and like every large collection it counts for more in the fit: in proportion to its size to the power 0.7.
