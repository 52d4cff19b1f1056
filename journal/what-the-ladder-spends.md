# What the ladder spends that buys no recall

## The problem

At 100M, 94% of searches take rung 2, and the slowest 1% take seven times the steps. We looked for effort that could go with no loss of recall. **Rung 2's far side could, for 5% of the search threads' time. The tail could not.**

The sets and the method are those of [degree.md](degree.md), and [the patch](what-the-ladder-spends.patch) is against 9a283a66. *Cost* is a model of a real server, in µs: 170, and 0.25 a step, 0.06 a code by an edge, 0.007 a scanned one,
15 a lookup of the far side and 200 a hand-off. A third set, *thinned*, is the whole one with 16 of each vertex's 21 edges. It behaves as 100M does: its floor is rung 2, with a recall of 0.986 and 198 steps, and 1,003 at p99.

## The far side

Rung 2 [was given a scan of the home](rungs-at-scale.md), and any scan took in the far side too. That is 1.6 lookups in the router, a thousand codes, and a hand-off whenever one of its cells is elsewhere.
Only 0.1 to 0.4% of ordinary queries have their results on one side, which is what it is for.

| Added to rung 1, on the whole set | Recall | Cost | Cost for 0.001 |
|---|---|---|---|
| Votes from 0.8 to 1.2 | +0.0031 | +20 | 6 |
| Then the home | +0.0023 | +12 | 5 |
| Then a fifth more slack | +0.0025 | +31 | 12 |
| Or the second cell, with its checks | +0.0009 | +28 | 31 |
| **Or the far side** | +0.0009 | +41 | **46** |

So rung 2 now checks the far side only if the results lie on one side, or the query is off the data and a list has had no room. Its votes rose from 1.2 to 1.5, which gives the recall back for the hand-offs that the far side made.

| Rung 2, before and after | Recall | Sparsest tenth | Hidden rows' miss; spread, % | Hand-offs | µs |
|---|---|---|---|---|---|
| Dense | 0.9908, 0.9911 | 0.986, 0.987 | 1.14, 1.20; 1.45, 1.51 | 0.36, 0.37 | 213, 199 |
| Thinned | 0.9842, 0.9840 | 0.972, 0.970 | 1.79, 1.85; 2.53, 2.62 | 0.68, 0.69 | 270, 242 |

On real servers, two clusters ran at the same time as in degree.md, with the floor raised to rung 2. Both then had the mix of 100M: 94% at rung 2, 4% at rung 4 and 1% at rung 5.

| Three runs of 10 s, flat out | Before | After |
|---|---|---|
| Search threads' user time, µs | 489, 463, 453 | 462, 431, 435 |
| Servers' CPU, µs | 643, 608, 596 | 605, 564, 592 |
| Codes scanned | 4,430 | 3,400 |
| Steps; their p99; hand-offs | 139; 608; 0.74 | 138; 608; 0.74 |
| Recall | 0.9897, 0.9900, 0.9915 | 0.9907, 0.9911, 0.9909 |

The rungs that searches earn did not change. A collection whose floor is rung 1 gains nearly nothing, since few of its searches take rung 2. It was not run at 100M, where a lookup has more levels.

**Hard kinds.** With rung 2 pinned, no far side at all and votes of 1.4, 54 of 55 kinds in 17 cases lost at most 0.003. `centres-and-parts/part` fell from 0.925 to 0.913, and earns a higher rung either way.
At their earned rungs, 16 of those cases had the same recalls for ten results as before. Of their 156 rows at k of 1, 10 and 100, only the [known](what-the-margin-buys.md#searches-for-a-hundred-and-for-one) `brand-elsewhere` at k = 1 was under 0.98.
Few of their searches take rung 2, so the 26 tests of later groups, faint likenesses and new topics were also run with `SEARCHES_RUNG=2`. They passed, as did the cases of bugs 1401 to 1405.

**Saved evidence.** The rung changes with format 10, so during a rolling upgrade it means the same to both builds. After that, earlier trials count for rung 2 as they do for rung 1, all of whose work it does.
That holds for saved counts, and for trials from a server that has yet to learn of the format. A collection whose floor was rung 2 therefore takes rung 3 until its rows have been tried again.
Starting from `Evidence::inherited` would have cost rung 4. The format does not travel in the baton, so while servers learn of it, one search's holders may differ. The two rungs miss about alike.

## The slowest 1%

This is the whole set, at a floor of rung 2, after 4,000 trials. Real evidence has twice as many, and so half as many searches in uncommon bins.

| Why a search has its rung | Of all, % | Of the costliest 1%, % | Their steps; codes scanned; hand-offs | Their recall, and at rung 2 |
|---|---|---|---|---|
| The floor, rung 2 | 87 | 8 | 986; 4,600; 3.2, unless triggered | 0.98 |
| A bin of under 90 trials: rung 4 | 9.5 | 63 | 836; 71,000; 3.8 | 0.994, 0.975 |
| A bin of under 20: rung 5 | 3 | 25 | 795; 83,000; 4.1 | 0.996, 0.980 |
| Two rare bins: rung 7 | 0.15 | 4 | 795; 542,000; 4.0 | 1, 1 |

They are the sparsest queries. Their extreme signs make their bins uncommon, so the longest walks get the widest slack, and a third of them begin a check. But with every search pinned at rung 2, the p99 of cost only falls from 1,890 to 1,610.
The rest is the slack that keeps the sparsest tenth, and at 100M that has only 0.962 to 0.969.

## What lost

| Change | What it gave | Why not |
|---|---|---|
| A slack that shrinks after 100 to 300 steps, with more before | At the same mean, 9 to 13% off the p99 of cost | The sparsest tenth lost up to 0.005. With none lost, it was 9%, by a threshold that suits 3M rows. |
| Rungs 4 and 5 give up their extra slack after 330 or 500 steps | The same misses of hidden rows at rung 4. The p99 of steps fell by 8 to 17%, and that of cost by 6 to 10%. | The sparsest tenth lost 0.001. Real servers have half as many such searches. And from 1B on, sparse bins need rung 4 for just that slack, and would be left to scan. |
| Rung 5 with votes of 8 and half the centroid's weight | 0.9 fewer hand-offs there, and 1 to 4% off the p99 of cost | It guards kinds that have no trials. `joined-embeddings/second` fell from 0.992 to 0.986. |
| Rung 5 with 8 cells | 1% of the cost | Hidden rows missed 0.18%, not 0.10%. |
| A last visit to the coordinator, after two hand-offs | +0.003 for the sparsest tenth | A tenth more slack gives as much, for about as long a tail. |
| Other powers of the sightings, the flatness or the lateness; more or less slack for later holders | | All lie within 4% of the cost that the slack alone traces. |

**Not built.** Rung 3 for uncommon bins at a floor of 2, or more trials of rows in rare bins, would shorten the tail by about a tenth, we estimate. Both loosen the guard for hard kinds, which gather in those bins.
A floor between two rungs would spend the mean's surplus, but the sparsest tenth has none.

## What stands in the way

Votes, slack and the home all buy recall at about one price, so finer rungs only move along that line. A shorter tail needs cheaper codes and hand-offs.
