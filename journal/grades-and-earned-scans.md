# Grades, and scans that earn their effort

## The problem
The [marketplace's mix](marketplace.md) was rated at 86 searches a second, because single searches were too long. At 2.5M vectors of 256 halves on ten servers, with k = 100, it took about 5,400 µs
a search where an unfiltered one took 1,700. The host was very busy throughout, and times of one setting differed twofold, so the choices below rest on counts.

| Part of the mix | Servers' µs | Codes | Why |
|---|---|---|---|
| None | 1,743 | 20,448 | Two searches in a hundred scanned 700,000 codes or more. |
| 80%; 50% | 5,899; 6,278 | 87,362; 57,344 | They never went below rung 4, and any doubt began the whole fallback. |
| 10%; 1% | 9,121; 11,342 | 73,936; 14,188 | Patience tripled the rank of the farthest of the best 200. |
| One seller | 15,336 | 342 | Thousands of hints were taken one at a time, in quadratic time. |

**The limit** is memory: a row of codes is three cache lines, a centroid sixteen, and a column's bytes 27 for a cell. At about 5 ns a line, 10% needs 500 µs for its 33,000 codes, and 0.1% about 250 for 1,000 cells.
Each visit adds about 100 µs, and a tour of ten servers has 4.5.

## Columns
| Option | Why not, or why |
|---|---|
| Ranks and postings of each slab, as [before](columns.md) | Every slab is searched for every condition: about 1.8 µs a cell, in misses that depend on each other. |
| Postings of each replica, with the other fields' bytes in each entry | 12 B a point for each field, and a change of price would touch every field's postings. |
| Postings of each replica, without those | By count, 0.1% at 10M takes 125,000 cache lines that way, and 115,000 by bytes in the router's order. |
| **A byte a slot, on one scale for the replica** | A comparison is prepared once, and a cell costs 27 lines and then only those with survivors. It adds 1 B a point for each field. |

[columns.md](columns.md) turned quantiles down because they go stale. The scale is now made again when a quarter of the slots have changed, 32 slabs with each write. A stale one costs only time,
since each grade knows the keys that it has had, and the ranks remain for whatever it splits. A scan does not even ask those, except of the few vertices that score well enough.

An area is a raster of 64 rows, so over nine places in ten around a circle need no trigonometry, and whole grades lie inside or outside it.

## How far a scan goes
Recall and codes are from `examples/hard`, on ten servers at k = 100: the mean over nine kinds of query on the 1M stand-in and GloVe, under a random filter of 3%.

| Rule | Recall; its least | Codes | Hand-offs |
|---|---|---|---|
| Patience ignores the farthest twentieth | 0.996; 0.992 | 10,352 | 2.35 |
| **...and the tail is sampled only if the best count as under 12 observations** | 0.996; 0.992 | 10,317 | 2.34 |
| The first, from the best k + 30 and not 2k | 0.994; 0.991 | 9,759 | 2.22 |
| The first, with half the patience | 0.986; 0.959 | 7,681 | 1.83 |
| **The second, with half the patience: rung 0** | 0.981; 0.952 | 7,259 | 1.73 |
| The second, with a quarter | 0.979; **0.946** | 7,218 | 1.71 |

For the stand-in's ordinary queries alone, the old rule scored 20,712 codes and the first one 9,912.
Tighter rules failed on all but the easiest data. With 2.0 deviations and dearer hand-offs as well, the stand-in had 0.929 and GloVe 0.816. With no tail either, central queries had 0.544.
So the second rule is the usual one, and anything less has to be **earned**. A scan now reads seven signs after a lean pass, which describe its filter too, and its trials are counted apart from walks'.
Until then scans made no trials at all, so no audit could have raised their effort either. Only clients' searches are tried, so a cheaper rung takes a few thousand of those.

## Broad filters, and checks
A filter that 40% pass takes the rung of no filter, and is checked before it falls back. At 80% that cut codes from 87,362 to 7,281, and hand-offs from 2.85 to 1.36.

What was left was not the filter's fault. At k = 100 some vertex of the best 300 is nearly always missed, and each such find began or prolonged a check, until it had scanned the collection.
Only one vertex in k / 10 now counts for that, and the fallback's patience ignores one of the best in thirty. Nothing changes up to k = 19 and 10. On the 1M stand-in at rung 4:

| Queries | Codes before; after | Their p99 | Recall |
|---|---|---|---|
| Ordinary | 63,864; 9,498 | 847,528; 105,436 | 0.997; 0.997 |
| Sparse | 172,697; 19,296 | 995,764; 419,612 | 0.994; 0.992 |

Over 17 cases of the hard suite, with nine filters and k of 1, 10 and 100, the least recall of 1,770 rows was 0.977, and that row has no filter.

## Tours
A tour of ten servers visits 4.5 of them, and none twice. Three complete sets of servers would make that 3.3, but ten servers do not divide by three. Some would hold a third more than others, at the cost of every search. It was not built.

## What it gave
These are single runs at 2.5M on ten servers, on a host whose load was between 70 and 280, and before the fixes of bugs 790 and 792, which add effort where contrast is faint. Trust the codes, and take the times as rough.

| | Before | After |
|---|---|---|
| The mix at k = 100: servers' µs; codes | 5,400; 27,000 | 3,100; 9,000 |
| No filter, µs | 1,743 | 1,589 |
| 10%; 1%: codes | 73,936; 14,188 | 32,828; 6,318 |
| One seller, µs | 15,336 | 2,173 |
| A page of 100 under a filter of 1%, ms of CPU | 837 | 49 |
| A count of 1%, ms | 38 | 26 |
| A get of 100, ms | 36 | 19 |
| The Python client, µs a search | 1,370 | 454 |

## What is left
- The mix has not been rated again at 10M, and no call has been timed beside Qdrant or faiss. Areas, dates and words have not been timed again.
- Postings still belong to slabs, so a narrow range costs the cells and not its matches.
- A count still waits for two renewals of leases, and a broad scroll lists whole pages of the directory. Neither has been shown to take under 5 ms.
- `a_scan_finds_the_few_matches_that_share_only_a_part_with_the_query` first passed without the rule for faint contrast, since it has so few rows. It now also checks the rung.
- Unfiltered, `centres-and-parts` had 1.3% of poor replies at k = 100. That was not compared with the code from before these changes.
