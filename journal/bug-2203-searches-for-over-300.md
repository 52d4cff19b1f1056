# Bug 2203: a search for 301 results took the fallback

**Found by** an independent test of the default deadline. Among 3M texts, 59% of searches for 301 were partial, and none for 300.

**Cause.** Searches for over 300 are a kind for which no stored row is tried. So all of their bins were rare, which means rung 7.

**Fix.** For that kind, rare bins mean rung 6. Its check has hundreds of results to judge the walk by, and falls back if it must. Trials can still raise it, or make it cheaper.

| In one process, at k = 301 and 1,000 | Rung 4 | Rung 6 | Rung 7 |
|---|---|---|---|
| Least recall of three kinds among 800,000 texts | 0.982 | 0.983 | not run |
| Of five kinds on [1401's data](bug-1401-1404-faint-rows.md) | 0.974 | 0.984 | not run |
| Of twelve kinds in the stand-in at 1M and three hard sets | not run | 0.994 | 0.995 |
| Codes that the stand-in's random queries scan for 301 | not run | 133,000 | 782,000 |

Borrowing the evidence for a hundred was not built, since a wider walk has other signs. Trying rows for a thousand would make an import's measuring much longer.

**Not shown.** On real servers with 600,000 made-up texts, these searches now took rung 6. But the host was overloaded, and 5% were still partial, or 13% with a filter. Some also scanned every row, as in 2201.

**Still open.** Among 1M real texts in one process, a search for 1,000 took 12 to 16 ms of CPU on average on a busy host. For 5% of single words it took 38 to 50 ms: 10,500 steps, and then a scan of most rows.
A profile had no function over 6%. [No safe bound on that scan was found](bug-2201-text-searches-scan-everything.md#what-was-tried). With so many results, the share of them that the check adds
could estimate how many are left. We did not build that, since it assumes that the walk finds far results as well as near ones, which is false for 1401's data.

**Test.** `a_search_for_more_results_than_rows_are_tried_for_checks_its_walk_until_trials_refute_that`.
