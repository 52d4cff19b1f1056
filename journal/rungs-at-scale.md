# Why a search's effort grows with the collection

## The problem

At 10M and 42M nearly all searches earned rung 1, at 100M rung 2 or 3, and [at 2B](where-the-time-goes.md) nine in ten ran at rung 4, with 12.6 hand-offs. We had three guesses:

| Guess | Verdict |
|---|---|
| The trials are too few for the bound to allow a cheap rung. | **No.** The floor decides, and it goes by means over all 6,000 trials. |
| The signs do not tell dense queries from sparse ones. | True, but **worth at most a sixth of the hand-offs.** |
| The rungs add hand-offs faster than recall needs. | **Yes, at rung 4.** It was reshaped, and so was rung 2. |

## The floor decides

This is the evidence of 100M rows of the stand-in on 40 machines, just after their import. 96% of searches then took rung 3, and none a lower one.

| 6,108 hidden rows, % | Rung 0 | 1 | 2 | 3 | 4 | The floor's limit |
|---|---|---|---|---|---|---|
| Mean miss | 5.1 | 3.3 | **2.7** | 1.5 | 0.6 | 2.5 |
| Root mean square | 7.0 | 4.4 | **3.5** | 2.1 | 1.0 | 3.2 |
| Cubic mean | 9.4 | 6.3 | 4.4 | 2.6 | 1.6 | 5.0 |

The same walk misses more in a larger collection: at rung 1, 1.5% among 3M rows of 256 dimensions, and 3.3% here. So the rung has to rise. The beams of 100 and 190 missed about 2.5 times as much at 2B as at 100M.
By that ratio rung 3 fails the floor at 2B and rung 4 passes, which is what was seen. The evidence of that run was not kept.

**Hidden rows are pessimistic,** by a fifth in process, and here by a half: new queries missed 2.2% at rung 1. But those had warm caches and more replicas too. After a few minutes of traffic the floor fell to rung 2.

## Dense queries are cheap already

A search takes the highest rung of its seven bins. Some signs say little, and their commonest bin is like the whole collection. So no search can earn much less than the average one, even with no floor.
But votes follow each query by themselves. At rung 4 the denser half of the queries made 16% of the hand-offs, and the sparsest tenth 28%. A table for each density would multiply the rare bins, which are dear, for that small gain. It was not built.

The share of a lean walk's edges that lead to other servers predicted misses better than any sign does: from 1.4% to 5.4% by eighths, in process. It was not made a sign, since it changes whenever replicas move.

## What each setting buys

[A patch](rungs-at-scale.patch) lets a request pin any setting. These are 2,500 new queries on those 40 machines, each at every setting, with k = 10. Truth is the best of all 36 answers, one of them far wider than rung 6.

| Slack ×; votes ×; centroid's weight ×; cells | Miss, % | Sparsest tenth | Steps | Hand-offs | Servers' µs, flat out |
|---|---|---|---|---|---|
| Rung 1: 1; 0.8; 1; 0 | 2.17 | 3.96 | 189 | 0.49 | |
| The old rung 2: 1; 1.5; 1; 0 | 1.84 | 3.44 | 189 | 0.64 | about 770 |
| 1; 0.8; 1; 1 | 1.66 | 3.44 | 190 | 0.56 | |
| 1; 1.5; 1; 1 | 1.40 | 2.92 | 191 | 0.70 | |
| Rung 3: 1; 3; 0.7; 1 | 0.91 | 2.00 | 193 | 1.10 | 964 |
| 1.4; 1.5; 1; 1 | 0.86 | 1.24 | 258 | 0.82 | 1,037 |
| The old rung 4: 1.2; 8; 0.4; 4 | 0.39 | 0.92 | 225 | **1.93** | 1,318 |
| 1.4; 3; 0.7; 4 | 0.42 | 0.88 | 263 | **1.24** | |
| 1.8; 3; 1; 1 | 0.36 | 0.44 | 375 | 1.13 | |
| Rung 5: 1.4; 30; 0; 16 | 0.11 | 0.32 | 269 | 3.58 | |
| `beam` 190 | 1.30 | **6.24** | 225 | 0.84 | |

So a step costs about 2 µs and a hand-off 290, and the machines' network as much again. The old rung 4 doubled the hand-offs for results that were seldom there: in process, only 0.03 of its 0.40% of misses were on servers that it had not visited.

**Rung 4 is now 1.3; 4; 0.7; 4, and rung 2 is 1; 1.2; 1; 1.** The old rung 2 was hardly better than rung 1, so a collection that just failed it paid for rung 3. Rungs 0, 1 and 3, which 98% of searches take at 10M, are as they were.

## What it gave

| Hand-offs at rung 4, on ten servers in one process | Before | After |
|---|---|---|
| 1,000 searches among 300,000 rows of the stand-in | 2,220 | 1,656 |
| `scenes-with-objects/like`, at its earned rungs; its recall | 2.25; 0.996 | 1.93; 0.996 |

Of 63 rows of eight hard cases, the largest loss was `translated-topics/topic` at k = 10, from 0.976 to 0.971. The exact new settings were not timed on machines, and lie between those of the table above.

**At 1B** [on 64 machines](hundred-million-and-a-billion.md), with the new rungs, 92% of searches took rung 3. The default had a recall of 0.983, and 0.953 for the sparsest tenth, with 3.5 hand-offs.
Hidden rows missed 3.7, 2.7, 1.9 and 1.0% at rungs 1 to 4. So the floor was 3, and **neither change did much for that size.** The new rung 4 kept about half of rung 3's misses there, where the old one had kept two fifths at 100M.
The 5% of searches at rung 5, whose bins are uncommon, still make its many hand-offs. **2B was not run again,** so the gain there is an estimate: a quarter to a half fewer hand-offs at rung 4.

## What lost

- **A slack of 1.4 at rung 4.** With a partition lost, 186 to 188 of 3,725 far searches were partial, where 186 may be. It is 171 now, and was 175.
- **A wider rung 3,** which might be the floor at 2B. Searches with an uncommon bin take it at 10M, and a slack of 1.4 takes the 99th percentile of steps from 870 to 1,480.
- **A slack that grows with the number of cells.** Nothing that we could run often is large enough to fit its power.
- **Scanning only the near cells that the holder has,** or not checking after a find in them. Each saved under 0.03 hand-offs.
