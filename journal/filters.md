# Filtered search

## The problem
A marketplace could not say "in stock, under 50, not from this seller". Filtering 1,000 hits afterwards gave recall 0.11 when 0.1% matched, and 0.25 for one topic.
A C++ prototype at 10M, in one process, found that walking and scanning cross at 7% matching, and that random filters then cost 1.1 to 2.5 unfiltered searches.
[columns.md](columns.md) covers how a filter is tested. This entry covers where a search looks.

Unless it says otherwise, a figure is from one run of `trellis bench run --filter`, flat out, with ten servers on 16 cores of a host whose load average was over 100.
Recall is from 1,500 searches. CPU times of one setting differed by up to 50% between runs, so trust the counts more.

## When a scan stops
The prototype's best rule counted the cells so far that had the wanted value. A holder knows that only of its own cells, and the rule's constant would need refitting
with size. Its bound on centroids, which any holder could apply, cost 1.4 to 3.8 times as much.

The *horizon* is a bound on centroids that fits itself. The cells of the best 2k vertices are a sample of where results lie, so the scan goes to their centroids' mean score
plus z deviations. While results still come from the edge of what was scanned, that lies beyond the edge. When the best share a few cells the deviation is too small, so a
prior of d times the near cells' spread is mixed in. A remote cell is worth a hand-off if it is o deviations inside. Each cell gives recall, hand-offs and codes scored.

| Rows | z, d, o | 1% | 0.1% | 0.01% | One region of 64 |
|---|---|---|---|---|---|
| 3M | 2.8, 0.6, 1.3 | 0.986, 2.3, 3,149 | 0.993, 3.6, 718 | 0.997, 5.1, 162 | 0.982, 4.2, 13,068 |
| 3M | 2.3, 0.6, 1.3 | 0.959, 1.6, 1,805 | 0.967, 2.8, 457 | 0.988, 4.5, 124 | 0.931, 3.4, 7,629 |
| 3M | 1.9, 1.8, 1.6 | 0.984, 1.8, 3,688 | 0.980, 2.5, 498 | 0.985, 3.9, 114 | 0.972, 3.2, 10,829 |
| 3M | **2.3, 1.2, 2.0** | 0.983, 1.4, 3,157 | 0.982, 2.3, 560 | 0.993, 4.0, 134 | 0.972, 3.0, 11,100 |
| 4M | 1.9, 1.4, 1.9 | 0.965, 1.1, 2,468 | 0.967, 1.8, 427 | 0.976, 3.5, 120 | 0.941, 2.6, 9,023 |

The region sets the limit. For one seller's 200 points, a horizon cut hand-offs from 5.7 to 4.2, but ranking the cells cost more than that saved. So scattered matches get a plain tour.
An index from a value to its partitions was not built. It would spare most of a tour only on a much larger cluster, since ten hits lie in up to ten partitions anyway.

## Walking
| Choice | Figures |
|---|---|
| Walk or scan at 10% | 1,666 µs against 3,244, at recall 0.977 and 0.989 |
| Walk or scan at 1% | 8,428 µs against 2,044 |
| The slack shrinks by the matching share to the power 0.4, **0.55**, 0.7 or 1.2, at 10% | 396, 226, 201 and 143 steps; recall 0.995, 0.980, 0.977 and 0.956 |

0.7 was the first choice, and gave only 0.953 on GloVe.

## On data that it was not fitted to
Six servers, 200 held-out queries each, with the power still 0.7. Each cell gives recall at k = 10 and 100. A topic is one of 30 k-means clusters, wherever the query is.

| Data | 50% | 10% | 5% | 1% | 0.1% | One topic | Three topics |
|---|---|---|---|---|---|---|---|
| MiniLM of WordNet, 50k, cosine | 0.996, 0.999 | 0.993, 1.000 | 0.993, 0.994 | 0.995, 0.997 | 0.999, 1.000 | 1.000, 1.000 | 0.992, 0.998 |
| GloVe, 341k, cosine | 0.980, 0.970 | 0.953, 0.971 | 0.988, 0.977 | 0.987, 0.979 | 0.977, 0.995 | 0.987, 0.986 | 0.973, 0.977 |
| The same, l2 | 0.976, 0.973 | 0.975, 0.983 | 0.985, 0.979 | 0.988, 0.974 | 0.973, 0.993 | 0.971, 0.982 | 0.985, 0.985 |
| The same, dot | 0.995, 0.999 | 0.988, 0.998 | 0.970, 0.967 | 0.967, 0.968 | 0.963, 0.988 | 0.995, 0.991 | 0.975, 0.982 |
| Gaussian, 8 dimensions, 300k | 0.998, 0.998 | 1.000, 0.999 | 0.991, 0.983 | 0.990, 0.985 | 0.987, 0.998 | 0.994, 0.993 | 0.998, 0.994 |

Up to 4.5% of the topics' replies were partial. A walk that had begun the ordinary fallback went on to scan its matches, and left the fallback's cells due for ever. The scan now finishes them.

## What it costs
4M rows, 64 in flight, 300 inserts and 150 deletes a second, and the default deadline, so that a late reply scores zero.

| Filter | Recall | Hand-offs | Servers' µs | Full replies a second | Ratio | Aim |
|---|---|---|---|---|---|---|
| None, before and after | 0.984 | 0.55 | 637, 609 | 13,490, 12,886 | | |
| 50% | 0.983 | 0.74 | 823 | 11,776 | 0.89 | 0.7 |
| 10% | 0.981 | 1.44 | 1,213 | 8,687 | 0.66 | 0.35 |
| 1% | 0.976 | 1.35 | 3,104 | 4,025 | **0.31** | 0.35 |
| 0.1% | 0.976 | 2.22 | 3,492 | 3,497 | **0.27** | 0.35 |
| 0.01% | **0.872** | 3.31 | 7,136 | 1,155 | **0.09** | 0.25 |
| One seller | 0.996 | 5.74 | 1,959 | 5,514 | 0.42 | 0.25 |
| One region | 0.952 | 3.08 | 3,916 | 2,926 | 0.22 | 0.1 |
| 25%, undeclared | 0.978 | 1.00 | 2,463 | 4,074 | 0.31 | |

At 0.01% a third of the replies ran out of time. At 600 a second its recall was 0.987, and 0.9% were still partial or failed. The scan is what misses: by estimate it takes 5 to 8 µs a cell, where
three columns' 165 cache lines should take 1.5. Its profile is flat, with under a third in the columns. Untried: ranks of one byte, columns on huge pages, and a list of slots for each keyword.

## What columns cannot judge
| Option | Why not, or why |
|---|---|
| Ask for more hits, and filter them in the API | It stops at 1,000, so a short reply could lack matches. |
| Always search exactly | Leaving out one id would score the whole collection. |
| **List spare vertices, six times as many in each try, and search exactly at last** | The usual case is one try, and the last is complete. |

A filter that lists the only ids that can match would always end in that exact search, so it gets those points instead.

## Moving vectors
A search follows each forwarding pointer that is nearer than its last result. With a narrow filter that is nearly every pointer, and its list of 256 would overflow. A scan needs no edges, so it finds
by itself whatever was in place when it first read the partition. It follows only the other pointers. So does a walk that is short of hits, which will end as a scan.

## What checks it
A third of the simulator's seeds filter searches, and declare, remove and mistype a field as they go. On their first run 11 of 36 failed: an old vector that failed the filter looked removed, if its record was in RAM.
The trap was known, and the first guard against it ran before the pending hit had been marked.

| Planted bug | Caught by |
|---|---|
| An old vector that fails the filter looks removed | seeds 4, 7 and 10 |
| Columns miss a change of payload | seeds 1, 4, 7 and 10 |
| A scan ignores pointers to where it has been | none of 80 seeds, so it has a directed test |
