# Partitions and where their replicas go

**Problem.** A search hands off when part of its neighbourhood is on a server other than the one that
it started on. An import has only a sample to go by, and must choose cells, partitions and three
servers for each so that one server holds as much as possible of a query's neighbourhood, while all
servers hold equally much and are equally often that one.

## How it is measured
The plan alone, for 10M stand-in vectors (5,714 cells, a sample of 366k), against the true top 10 of
10,000 queries:
- **on best**: how many of the ten are on the server that has most of them;
- **further**: how many more servers it takes to reach the rest, which is about the least that
  hand-offs could be at full recall;
- **busiest**: how often the most favoured server is the best one, over the mean. A query with several
  best servers is shared among them.

`cargo run --release -p trellis-import --example quality -- DIR --servers N` prints these after a whole
build. The variants below came from the same calculation with one constant changed, one run each.

## The three steps
A query's neighbourhood is modelled as a share for each of its 16 nearest cells. Then:
1. **Cut** the graph of cells into 4 partitions for each server, by annealing (`plan/cut.rs`).
2. **Anneal** the placement by swapping replicas, scoring the best server's share directly (`plan/place.rs`).
3. **Regroup**: move single cells between partitions by that same score, now that their servers are known.

| Steps | 10 servers: on best | further | 40 servers: on best | further |
|---|---|---|---|---|
| Cut, replicas dealt in turn | 8.77 | 0.586 | 7.40 | 1.576 |
| Cut, regroup | 9.29 | 0.398 | 8.03 | 1.136 |
| Cut, anneal | 9.33 | 0.380 | 8.52 | 0.864 |
| **Cut, anneal, regroup** | 9.55 | 0.274 | 8.73 | 0.741 |

Regrouping makes the *cut* worse: a top 10 spans 3.2 partitions instead of 2.5 on 10 servers. It pays
because a cut between partitions that share a server costs nothing. The price will come when replicas
move, since the partitions are fitted to this placement; [rebalancing.md](rebalancing.md) measures it. Almost half of all
edges (47.5%) cross partitions.

METIS was not tried. The cut is only a starting point for steps 2 and 3, and a third of the sweeps
gave almost the same result, so a better cut did not seem worth a C dependency.

| One change | further, 10 servers | 40 servers | Kept |
|---|---|---|---|
| None | 0.274 | 0.741 | |
| 2 partitions a server | 0.334 | 0.788 | no |
| 8 partitions a server | 0.254 | 0.727 | no: twice the Raft groups and outboxes for 2 to 7% |
| 60 sweeps of the cut instead of 200 | 0.278 | 0.748 | yes |
| 4 times the swaps, twice the queries | 0.277 | 0.721 | no: the annealing is 8 times the work |
| Shares decay by e^5 over the 16 cells, not e^3 | 0.303 | 0.792 | no |
| ... by e^2 | 0.265 | 0.745 | e^2.5 |
| Half the pressure towards equal sizes, twice the passes | 0.264 | 0.735 | no: servers' sizes spread to 1.06 |

## A wrong guess: equal data is not equal work
Servers of equal size were expected to be the best equally often. They are not. The optimum gives some
servers the dense cores of the data, and others the fringes that complete no neighbourhood. So the score
now adds a bonus to each server that wins too few queries, adjusted as the plan takes shape
(`Coverage::favour_the_idle`).

| Step of the bonus | 10 servers: further | busiest | 40 servers: further | busiest |
|---|---|---|---|---|
| No bonus | 0.262 | 1.22 | 0.744 | 1.43 |
| 3 | 0.257 | 1.05 | 0.779 | 1.18 |
| **6** | 0.267 | 1.07 | 0.784 | 1.15 |
| 12 | 0.285 | 1.04 | 0.794 | 1.17 |
| 30 | 0.284 | 1.03 | 0.805 | 1.22 |

On 40 servers each is the best for only 250 of these queries, so much of the 1.15 is chance. The largest
server stores 1.01 times the mean on 10 servers, and 1.05 on 40. A step of 3 is about as good here, but
too weak for the small plan in the tests, where it left one server above 1.2.

### The bonus had a dead band
Those figures came from too few queries to tell chance from bias. With 200,000, each sent to the replica of its home that
a client would choose on an idle cluster, the bias was plain. The bonus was rounded to a whole number at each step, so a
server within 8% of the mean was never corrected. Keeping the fractions was not enough: at 100M on 40 servers the bonus
then overshot, and the busiest rose to 1.21. Now one part follows the present shortfall, and another accrues slowly (5de66d4).

| Plans, from a working copy of `regrow` | Busiest, before | After | Further, before | After |
|---|---|---|---|---|
| 10M on 10 servers | 1.15 | 1.04 | 0.276 | 0.281 |
| 10M on 20 | 1.20 | 1.07 | 0.520 | 0.507 |
| 10M on 40 | 1.21 | 1.08 | 0.780 | 0.761 |
| 100M on 20 | 1.11 | 1.04 | | |
| 100M on 40 | 1.10 | 1.06 | | |

At 100M the share of a neighbourhood that its first server lacks hardly changed: from 8.0% to 8.2% on 20, and from 12.1%
to 12.0% on 40. In large partitions all three replicas often hold the whole of it. Such a tie always went to the last of
them, unless their loads differed, and is now decided by lot.

So placement explains about 1.10 of the 1.30 that [100M on separate machines](scaling.md) showed. Modelling the client's
regard for load, at 70%, takes even the old plans for 100M to 1.03.

Unequal machines can explain the rest. In [a later run](runs-to-d7f54cc.md#growth) on 20 servers, one machine took 2.2 to 3.1 µs of CPU
for an expansion and the others 4.1 to 8.1. Flat out, its servers expanded 1.3 to 1.7 times the mean under two different placements, and
at a seventh of that load 1.0 and 1.1. That is the choice by backlog doing its job, so it was left alone. The run at 100M was not
looked into in that way.

## Real searches
`trellis bench recall` on real processes after importing the 10M, at the calibrated settings, one run each:

| Servers | Recall@10 | Hand-offs, mean (p99) | Vertices expanded | Busiest server over the mean |
|---|---|---|---|---|
| 1 (as f16) | 0.967 | 0 | 64.0 | 1 |
| 10 | 0.967 | 0.38 (2) | 68.9 | 1.07 |
| 40 | 0.968 | 1.98 (8) | 76.5 | 1.19 |

## Limits
- Servers count as equal, whatever their memory or disk.
- Zones outrank balance: with one small zone, its servers get a replica of every partition.
- Queries are assumed to be drawn like the data. Under the dot product they are not, since they go to
  the longest vectors, and the plan does not allow for that.
