# Data that Trellis was not tuned on

*The rules here were replaced: see [stopping.md](stopping.md). They can be run at 48edeca.*

The gain rule's constants, the codes and the default settings were all chosen on the stand-in.
`scripts/other-data`, which `tests/hard` has since replaced, tried other shapes of data as an outsider would: five real servers, HTTP, default
settings, 300 queries, exact truth from numpy. Each set was imported, and also upserted into an empty
collection, which at first was never calibrated. Then 95% of it was deleted.

## What failed, and why
20,000 rows, before collections could [grow](growth.md), with `--deadline-ms 5000`.
No reply was partial, every vector found itself, and `check` was always clean. Recall was not.

| Data | Loaded by | k | Before | After | Steps at k = 10 | Cause |
|---|---|---|---|---|---|---|
| Gaussian, 128 dimensions | upserts | 10 | 0.906 | 0.966 | 149, then 382 | a fixed beam of 128 |
| Gaussian, 32, dot product | upserts | 10 | 0.860 | 0.968 | 149, then 444 | the same |
| 100 tight blobs | upserts | 10 | 0.771 | 1.000 | 148, then 200 | codes cannot rank within a blob |
| Five clumps of 1,300 near duplicates | upserts | 10 | 0.693 | 1.000 | 148, then 564 | the same |
| Uniform, 2 | upserts | 1 | 0.940 | 1.000 | 148, then 332 | the best estimate is mostly the luckiest |
| Queries from another distribution | import | 10 | 0.844 | 0.998 | 36, then 274 | calibrated on easier queries |
| Tight blobs, 5% left | import | 100 | 0.854 | 0.983 | 196, then 190 | no edge leads to the next blob |
| A grid full of ties, 5% left | import | 100 | 0.937 | 0.996 | 14, then 16 | results span many small cells |

The [recall monitor](recall-monitor.md) is no help here: it takes 10,000 searches to reach its first verdict.

## The choice
**A search that calibration says nothing about judges its own difficulty.** Calibration records how far the
tenth neighbour of its queries was: the 99.5th percentile, and a tenth more. While a search has found nothing that
near, its beam holds every vertex within about a fifth of the k-th score, or within five deviations of the codes' error,
up to some 2,500. A collection that was never calibrated has no familiar queries. Easy data pays nothing,
since few vertices are that near. The share was reckoned for Gaussian data, and not searched for.
It was 0.17 for the figures above, then 0.19, and is now 0.27: see [below](#calibrated-after-upserts).

**A cell whose typical vector would be a result is visited**, whether or not an edge leads there.

A larger default beam was not tried. It would charge easy data for hard, and no one width covers a clump.

The stand-in is as it was (`trellis bench load --rows 200k`, then `bench recall`; five servers): 34.97 steps
before and 35.09 after, and 0.33 hand-offs in both.

## Wrong guesses
- That a dip to 0.91 under the dot product came from live linking's Euclidean rule. Uncalibrated dot collections
  got four times the beam for it, and still have that. The larger cause was probably the one below.
- That calibration would not go wide enough. It chose 480 steps for Gaussian data, and met the target.

## Two regressions that it caught
Both were seen by searching without pause, straight after upserting 20,000 Gaussian vectors of 64 dimensions, under cosine.
- **Back-edges were dropped** when linking outran the leader's planning of them. The graph stayed poor: 0.79, against 0.96
  for an older build beside it. Now they are linked at once, and recall was 0.955 to 0.979 all through a generation.
- **Moved vectors were hidden** while they waited for edges, in cells that no search had as near cells. Recall fell to 0.59.
  An unfamiliar query now scores every fresh vertex while cells change, which brought that to 0.79, the graph's own level.

## All that was measured
Recall at k = 1, 10 and 100, with growth, but **before those two fixes**. 20,000 rows, or 10,000 for `gaussian-768` and
`embedding-1536-f16`. In brackets: how many of about 1,100 searches were partial or failed, on a host with a load average
over 100 and at the default 50 ms; a failure scores 0. `check` was always clean.

| Data | Imported | then 5% left | Upserted | then 5% left |
|---|---|---|---|---|
| duplicates-32 | 0.980, 0.976, 0.985 | 0.993, 0.985, 0.955 | 1.000, 1.000, 1.000 | 1.000, 0.994, 0.992 |
| embedding-1536-f16 | 0.980, 0.981, 0.964 (10) | not run | not run | not run |
| embedding-768-cosine | 0.970, 0.969, 0.972 | not run | 1.000, 1.000, 1.000 | not run |
| fashion | 0.990, 0.981, 0.996 | not run | 1.000, 1.000, 1.000 | not run |
| gaussian-128 | 0.963, 0.968, 0.964 (1) | 0.997, 0.998, 0.995 (1) | 0.987, 0.971, 0.963 | 1.000, 1.000, 1.000 |
| gaussian-32-dot | 0.967, 0.968, 0.961 | 0.990, 0.997, 0.999 (1) | 0.997, 0.987, 0.982 (4) | 1.000, 0.999, 1.000 |
| gaussian-64-cosine | 0.947, 0.960, 0.976 | 0.997, 1.000, 1.000 (1) | not run | not run |
| gaussian-768 | 0.957, 0.949, 0.953 (18) | not run | 0.937, 1.000, 0.972 (32) | not run |
| gaussian-8 | 0.987, 0.963, 0.971 | not run | not run | not run |
| grid-6 | 1.000, 0.993, 0.999 | 1.000, 0.998, 0.992 | not run | not run |
| heavy-tails-16 | 0.987, 0.972, 0.984 | 0.983, 0.978, 0.960 | 1.000, 0.988, 0.934 (46) | 0.987, 0.999, 0.993 (6) |
| near-duplicates-32 | 0.980, 0.978, 0.990 | 0.993, 0.984, 0.973 | 1.000, 0.991, 0.982 | 0.983, 0.994, 1.000 |
| offset-32 | 0.987, 0.974, 0.985 | 0.990, 0.995, 0.989 | 1.000, 1.000, 0.999 | 1.000, 0.991, 1.000 (3) |
| sparse-256 | 0.970, 0.966, 0.964 | not run | 0.993, 0.994, 0.976 | not run |
| strange-queries-64 | 1.000, 0.999, 0.999 | 1.000, 0.999, 1.000 | 1.000, 1.000, 0.998 | 1.000, 1.000, 1.000 |
| tight-blobs-64 | 0.967, 0.970, 0.994 | 1.000, 1.000, 0.985 | 0.997, 0.985, 1.000 | 1.000, 1.000, 0.995 |
| uniform-1 | 1.000, 1.000, 1.000 | 1.000, 1.000, 1.000 | 1.000, 1.000, 1.000 | 1.000, 0.990, 1.000 (3) |
| uniform-2 | 0.987, 0.970, 0.998 | 1.000, 0.998, 0.993 | 1.000, 1.000, 1.000 | 1.000, 0.999, 0.995 |
| varied-norms-64-dot | 0.963, 0.964, 0.970 | 0.983, 0.975, 0.985 | 0.997, 0.996, 0.997 | 0.997, 0.985, 0.998 (1) |

The upserted `duplicates-32`, `gaussian-128` and `varied-norms-64-dot` are second runs, with `--deadline-ms 5000` and, for
the last, the wider beam. Their first gave 0.926 with 60 late, 0.977, and 0.914 at k = 10. The script then counted a late
self-search as lost: 15 for `heavy-tails-16`, which was not run again, and 4 in first runs, of which the second had none.

## Calibrated after upserts
`scripts/other-data --ways upserts --deadline-ms 5000`, with 30,000 rows and a degree of 21, on a crowded host. Recall at
k = 1, 10 and 100, and in brackets the steps at k = 10. No reply was partial, every vector found itself, those of
`heavy-tails-16` included, and `check` was always clean.

| Data | Straight after the upserts | Once calibrated | Then 5% left |
|---|---|---|---|
| duplicates-32 | 1.000, 1.000, 0.998 (145) | 0.990, 0.971, 0.972 (23) | 1.000, 0.997, 0.995 (147) |
| gaussian-128 | 0.963, 0.922, 0.909 (570) | not within 180 s | 1.000, 0.997, 0.998 (228) |
| gaussian-32-dot | 0.980, 0.981, 0.967 (1265) | not within 180 s | 1.000, 0.999, 0.998 (553) |
| gaussian-64-cosine | 0.927, 0.850, 0.933 (196) | 0.993, 0.977, 0.962 (488) | 1.000, 0.999, 1.000 (145) |
| grid-6 | 1.000, 1.000, 0.999 (130) | 1.000, 1.000, 0.998 (14) | 1.000, 0.997, 0.996 (145) |
| heavy-tails-16 | 1.000, 0.998, 0.996 (132) | 0.987, 0.971, 0.986 (26) | 1.000, 0.998, 0.985 (142) |
| near-duplicates-32 | 1.000, 0.998, 0.997 (152) | 0.980, 0.970, 0.973 (39) | 1.000, 0.993, 0.994 (140) |
| offset-32 | 1.000, 0.999, 0.996 (136) | 0.980, 0.967, 0.952 (42) | 1.000, 1.000, 0.997 (140) |
| sparse-256 | 0.997, 0.991, 0.981 (157) | 0.973, 0.963, 0.937 (53) | 0.997, 0.989, 0.992 (165) |
| strange-queries-64 | 0.993, 0.993, 0.991 (380) | 0.990, 0.993, 0.991 (375) | 0.997, 0.999, 0.999 (167) |
| tight-blobs-64 | 0.987, 0.982, 0.997 (165) | 0.993, 0.978, 0.997 (275) | 1.000, 1.000, 0.982 (133) |
| uniform-2 | 1.000, 1.000, 1.000 (128) | 1.000, 0.976, 1.000 (12) | 1.000, 1.000, 0.996 (128) |
| varied-norms-64-dot | 0.997, 0.996, 0.995 (552) | 0.977, 0.967, 0.954 (232) | 0.993, 0.998, 1.000 (631) |

**Gaussian data missed the target before calibration.** The share of 0.19 had been reckoned for a degree of 28. At 0.27,
`gaussian-64-cosine` gets 0.997, 0.983 and 0.983 (584), and `gaussian-128` 0.993, 0.994 and 0.977 (2,093). `uniform-32`
gets 0.983, 0.969 and 0.987 (148). The others were not run again. `sparse-256` is under 0.95 at k = 100, which calibration
does not aim at.

## A hundred results
A search for k results had the calibrated beam and one and a half more for each beyond ten, and a threshold for passing of k/10
times the calibrated one. A working copy varied each by itself, on 30,000 rows. Recall at k = 100, and in brackets steps and hand-offs:

| Data | As it was | Half as wide again | 0.3 of the threshold | Reads on 0.3 of the chance | All three |
|---|---|---|---|---|---|
| sparse-256, upserted | 0.951 (234, 0.45) | 0.962 (354, 0.52) | 0.960 (237, 0.89) | 0.951 | 0.971 (358, 1.00) |
| sparse-256, imported | 0.968 (179, 0.13) | 0.975 (267, 0.18) | 0.978 (181, 0.50) | 0.969 | 0.983 (269, 0.57) |
| offset-32, upserted | 0.972 (189, 0.25) | 0.982 (284, 0.29) | 0.985 (191, 0.50) | 0.972 | 0.992 (287, 0.55) |
| varied-norms-64-dot, upserted | 0.973 (506, 0.49) | 0.982 (764, 0.56) | 0.978 (510, 0.77) | 0.974 | 0.986 (769, 0.83) |
| blobs-64, upserted | 1.000 (169, 0) | 1.000 (253, 0) | 1.000 (169, 0) | 1.000 | 1.000 (253, 0) |

So beam and threshold each lose about a point, and reads nothing. The threshold now grows as the square root of k/10, and the
calibrated part of the beam as its cube root, which charges easy data least. Upserted `sparse-256` then had 0.977, 0.969 and
0.969 at k = 1, 10 and 100, and `offset-32` 0.993, 0.978 and 0.992. Searches for ten or fewer are as they were. The graph that
upserts make differs from run to run: the same code as it was gave 0.937 above and 0.951 here.

## What is left
- A query inside a clump reads the whole clump (411 blocks on average for the near duplicates), and a clump larger
  than the widest beam will still lose recall.
- Calibration aims at k = 10. At k = 1 one import gave 0.947, on 300 queries.
- Nothing here had more than 20,000 rows, or a quiet host.
