# What the recall above the target buys

## The problem

Ordinary searches of the stand-in have a recall of 0.985 for a target of 0.95. A prototype took 85 steps for 0.965, and was rated twice as high. So we expected finer and cheaper rungs to save a third or more. **They save 6%, and were not kept.**

## Method

Each query was searched at twelve low settings and at rungs 3 to 8, with servers in one process, by [this patch](what-the-margin-buys.patch) against 778dea0f. Rules were then replayed on the records, with evidence from hidden rows alone,
so each kind is a vanishing share of its stream. There were 20 collections and 189 rows of a kind and a k of 1, 10 or 100. They are the stand-in at 5M, 17 cases of `tests/hard`, and `scenes-with-objects` and `translated-topics` again at 3M rows.
A hard kind has 500 or 600 queries, and a quarter as many at k = 100. Cost is [the earlier model](spread-of-misses.md) of a real server, in µs. The rules were chosen on these same records.

## The margin belongs to the sparse queries

| One setting for all of 4,000 queries: slack ×; votes × | Recall | Sparsest tenth | Steps | Hand-offs | Cost |
|---|---|---|---|---|---|
| 0.4; 0.4, which has the prototype's recall | 0.966 | **0.920** | 105 | 0.35 | 340 |
| 0.6; 0.4 | 0.972 | **0.942** | 117 | 0.38 | 357 |
| 0.6; 0.8, which is rung 0 | 0.979 | 0.955 | 118 | 0.53 | 387 |
| 0.8; 0.4 | 0.977 | 0.957 | 130 | 0.42 | 376 |
| 1.0; 0.4 | 0.980 | 0.968 | 147 | 0.45 | 398 |
| 1.0; 0.8, which is rung 1 | 0.985 | 0.975 | 148 | 0.60 | 429 |

The earned rungs cost 454. So with no margin for the sparsest tenth and no guard for any other kind, 17% could be saved. The walk's slack already follows each query's difficulty.

| Rule | Stand-in: cost | Hand-offs | Sparsest tenth | The least hard kind, but for `brand-elsewhere` | Rows with over 0.5% of searches under a half |
|---|---|---|---|---|---|
| As it was | 454 | 0.66 | 0.979 | 0.970 | 13 |
| Five low rungs, chosen by the bins with no floor | 441 | 0.60 | 0.976 | **0.852** | 29 |
| **The three changes of the evidence below. Kept** | 454 | 0.66 | 0.979 | 0.969 | 9 |
| ... and rung 5 only for bins of under 5 trials, not 20 | 449 | 0.65 | 0.979 | 0.968 | 9 |
| ... or never, and a bin is common from 50 trials, not 90 | 446 | 0.64 | 0.978 | 0.965 | 17 |
| ... or votes of 0.4, 0.4 and 0.8 at rungs 0 to 2, aims about a fifth laxer, and the cubic mean alone | 426 | 0.53 | 0.973 | 0.969 | 9 |

The last row lost for two reasons. At 100M the stand-in's floor is already rung 2, which that ladder lacks, so it would get rung 3. And a kind whose searches all end just under the threshold for a hand-off loses twice as much: `counts-f16` misses 3.4% at rung 0, not 1.7%.

At 3M rows the least kind has 0.976 under both rules.

## The floor by the cubic mean

The [floor](spread-of-misses.md#the-rule) is meant to find collections in which a few queries miss much. The root mean square hardly tells those from the stand-in. How often *three* results are missed together does.

| Hidden rows at rung 1, % | Root mean square | Cubic mean | The worst kind's miss |
|---|---|---|---|
| The stand-in | 2.5 | 3.3 | 1.5 |
| `uniform-12-large` | 1.7 | 2.3 | 2.8 |
| `translated-topics` | 2.9 | 6.5 | 3.4 |
| `joined-embeddings` | 2.8 | 9.1 | 2.4 |
| `scenes-with-objects` | 6.1 | 13.3 | 8.3 |

So the cubic mean must now be within what the target allows. That takes the rows with too many poor searches from 13 to 9, and hard kinds cost 1 to 3% more. A tenth less leaves 7, but raises the floor for a collection in which one search in a hundred misses three results. It was to replace the root mean square, but cannot see a kind that always misses two results of ten.

## Searches for a hundred, and for one

A search for 100 has a quarter as many trials, so 1.6% of the stand-in's had two rare bins and fell back. They now take rung 6, and only the 0.1% whose bins are four times as rare fall back. The records predate a cheaper check at that k, so its gain is unmeasured.
With no check at all they cost 6% less, but `scenes-with-objects/strong` fell to 0.965.

The fallback leaves 5% of the likelihood of a result unscanned at any k. [A patch](what-the-margin-buys-tail.patch) makes that share fall in proportion for fewer than ten results. `hybrid-catalogue/brand-elsewhere` at k = 1 then rose from 0.960
to 0.983 over 1,500 queries, for 6% more codes. **It was not kept,** since two tests failed. Queries outside every cluster scanned more than their limit at k = 1. And faint likenesses of lone rows fell to 0.97, where 0.98 is required:
we suppose that the blends then earn rung 7, and not the 8 that the faintest need.

**Still over the limit of 0.5% under a half:** that kind at 4%, and eight more rows with 0.8 to 1.4%, six of them at k = 1. Asking the floor for a miss of 0.25% at k = 1 mended neither of two such rows, and cost the stand-in a third more.

## The fallback at 100M

[At 100M](where-the-time-goes-on-one-host.md) 0.37% of searches took rung 7, and 0.15% were partial at any rate. At 10M 0.28% took rung 6, which none did at 100M, and 0.08% rung 7.
At 5M, 0.2% resemble the [blends](bug-219-blends.md). They are far queries, whose fallback scans 0.3M to 1.3M codes even there. So we infer that at 100M the blends missed just over their 0.5% at rung 6, and all such searches fell back.

A mean of 0.5% is one result in every twentieth search for ten, which any far query misses. The tight aim is there for blends that lose a whole group, or their only result. So it still chooses among the rungs up to 6.
Above that, it applies to the squares of the misses, and the mean may be half of what is allowed. For one result nothing changes. **This has not been run at 100M.**
