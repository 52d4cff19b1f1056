# Bugs 1401 and 1404: stored rows flattered the graph

**Found by** an independent test of recall, on rows that are a strong *style* plus a weaker *subject*. Full replies to queries with a faint style had
a recall of 0.89, and those to ordinary queries with a rare style 0.94. 5b5237a6 had 0.95 and 0.98.

**Cause.** Cells and edges follow the style. Stored rows seldom have a neighbour that shares only their subject, so their trials miss little, and the floor
was rung 0. Half of the failing queries had no sign that was rare. Clients' trials could also dilute the rows' trials, fade them, and stand in for them.

## The fix

A *faint row* is a stored row that keeps its offset from its centroid, and only 0 to 60% of the centroid's distance from the middle of the collection.
A collection keeps 600 of them counted for ten results, and 150 for a hundred. One that is too small to try its rows tries faint ones once it is searched.
Its own trials are counted apart, as the *baseline* (`search/src/recall/evidence/baseline.rs`), which clients' trials neither fade nor fill.

1. **The floor** is at least the rung, up to 4, at which the [quick](bug-1402-quick-searches.md) faint rows miss 0.7 of what is allowed. So it is for the quick stored rows.
   It is 4 until 90 faint rows have been tried. If the stored rows alone would put the floor at 3 or 4, it stays there.
2. **Likeness.** If faint rows surely miss over twice as much as stored rows, a search takes the rung, up to 7, at which they miss 0.2 of what is allowed,
   divided by the odds that its signs are a faint row's and not a stored one's.

| Missed at rung 0 by searches that are not triggered, % | Stored rows | Faint rows |
|---|---|---|
| The data of 1401; 1402; 1404 | 1.6; 0.5; 1.7 | **11.9; 15.4; 14.8** |
| `centres-and-parts`; `scenes-with-objects`; `translated-topics` | 0.3; 2.7; 1.4 | **13.1; 9.3; 58.4** |
| The stand-in at 1M | 1.8 | 1.7 |
| 800,000 packages' summaries under wordllama | 1.8 | 2.0 |
| `three-facets`; `hybrid-catalogue` | 5.8; 0.2 | 6.7; 1.0 |

So the ratio parts these collections widely, and the second rule costs the last four nothing.

## What was tried

A first prototype had the floor, and gave searches that were likelier among faint rows a rung of at most 6. It also tried, to no effect or at a cost to the stand-in:
a floor with cells weighted evenly, a floor by the sparsest tenth, enlarged offsets, and faint rows in the common table. We changed three things in it.

- It applied the second rule wherever the faint floor was 3 or more. The floor rises with a collection's size, so the largest stand-ins would have paid. The ratio does not.
- It took the odds against all trials, so that lucky traffic could turn them.
- It left [1402](bug-1402-quick-searches.md).

## Saved evidence

All of this needs format 10, since trials now say where they came from. Until the upgrade is finalized, searches behave as before. Then the old evidence is *outdated*:
searches go by it, but at rung 4 or more until the first faint rows have been tried, and under the baseline from then on. Once the baseline is complete, it replaces the old counts.
Starting from `Evidence::inherited` would have held every search at rung 4 for all of that time, and taken rung 7 from the rare kinds that need it.

## Results

On real servers, at three new seeds, 1401's queries have 0.995 to 0.999 and 1404's 0.999 or more. Among 250,000 upserted rows in one process, faint styles went from 0.889 to 0.998.

## Cost

The stand-in at 1M, in one process, has the same rungs, steps, scanned codes and hand-offs as before, for six kinds at k of 1, 10 and 100. It was not measured at 10M.
An import makes 750 more trials, beside up to 13,800. The saved evidence has up to nine more tables. Collections whose faint rows miss much pay far more:
an ordinary search on 1401's data takes about 2.7 times the work, and [some scan](bug-1402-quick-searches.md#why-the-fallback).

**Tests.** `faint_and_rare_styles_keep_the_target_in_their_quickest_searches_and_after_lucky_traffic` had 0.906 for faint styles with the old evidence, and has 0.997.
Its rare styles had 0.98 before, so at that size it shows 1401 and not 1404. The rules have tests in `search/src/recall/evidence/tests.rs`.
