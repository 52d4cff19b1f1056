# The marketplace's mix, and faiss

## The problem
The mix has 256 dimensions and k = 100, and [filtered search](filters.md) had been tuned at 96 and 10. `trellis bench load --dim` now bends the stand-in's latent points into any number of
dimensions. The rows of 96 are the same bit for bit.

Figures are servers' µs a search, flat out with 64 in flight, on ten servers that share 16 cores of a host whose load average was over 100, without LTO. Each is one run of 1.5 or 2 s.
Repeats differed by up to 30%, so trust the counts more.

## Where the time goes
At 2.5M vectors of 256 halves, with k = 100. The profile is flat: no function has over 7% of the mix.

| Filter | Recall | Steps | Codes scanned | Hand-offs | Before | The order travels | All changes |
|---|---|---|---|---|---|---|---|
| None | 0.992 | 420 | 1,700 | 1.4 | 1,601 | 1,686 | 1,568 |
| 80% | 0.992 | 459 | 1,500 | 1.6 | | 2,211 | |
| 10%, walking | 0.993 | 1,675 | 4,000 | 3.4 | 6,683 | 6,322 | |
| 10%, scanning | 0.981 | 0 | 27,000 | 1.4 | | 5,152 | 4,128 |
| 1% | 0.985 | 0 | 4,950 | 2.4 | 3,391 | 2,807 | 3,088 |
| 0.1% | 0.994 | 0 | 1,260 | 4.0 | 3,961 | 3,206 | 3,727 |
| One seller | 1.000 | 0 | 198 | 4.8 | 1,895 | 1,929 | |
| One region | 0.98 | 48 | 18,800 | 4.3 | 4,283 | 3,993 | 4,584 |
| The mix | 0.990 | | | | 3,139 | 2,856 | 2,741 |

The first two columns of times ran back to back. The last ran later, and its scans of 1% and less show no gain over the second.

| Change | Its own gain |
|---|---|
| **The order of cells travels** in the baton, at up to 8 KB, and a holder scores each centroid of its horizon once. Each holder had ranked up to 1,024 cells anew. | 17% at 1% and 19% at 0.1% |
| **A filter is rare only if it leaves out half of a server's cells.** With few cells in a partition any keyword had counted as rare, and its search toured every server. | At 1M of 96, k = 10 and 0.1%: 2.3 hand-offs for 5.8, and 952 µs for 1,520. At 0.01%: 3.8 for 5.6, and 1,423 for 1,650. |
| **The share at which a search walks grows with k,** from 7% at 10 to 12% at 100. A walk expands every vertex that is nearer than its last match, which is at least k over the share. | About a fifth at 10% |
| **Listed matches are marked as visited only if they pass the cut.** | Perhaps a fifth more at 10%, between two runs. None was seen elsewhere. |

A scan grows faster with the collection than a walk does: at 1% and k = 10 it scored 2,100 codes at 1M, and 3,200 at 3M. By that rate, scanning at 10% and k = 100 still just wins at 10M, and loses at 100M.
Neither was measured, and the choice takes no account of the size.

| Not kept | Figures |
|---|---|
| Less slack in a walk at 10%, by the power 0.8 | 1,428 steps for 1,673. The guess had been a half, but 1,000 of the steps owe nothing to the slack. |
| A horizon from the best k + 20 vertices, not 2k | 9 to 16% fewer codes, 3 to 7% less time, and 0.007 to 0.009 less recall |

## Real text
165,669 definitions and examples from WordNet, embedded in 256 dimensions by potion-base-8M, were upserted to six servers, under cosine. Recall is of 200 held-out texts against exact search.
A topic is one of 30 k-means clusters, wherever the query is. No reply was partial.

| k | 50% | 10% | 1% | 0.1% | 0.01% | One seller | One topic |
|---|---|---|---|---|---|---|---|
| 10 | 0.997 | 0.997 | 0.987 | 0.987 | 0.996 | 0.986 | 0.983 |
| 100 | 0.997 | 0.984 | 0.986 | 0.994 | 1.000 | 0.994 | 0.991 |

## Against faiss
At 1M vectors of 96 floats and k = 10, `scripts/faiss-filtered-peer` finds faiss's cheapest setting that has Trellis's recall, on 200 queries. It tries HNSW with 32 links, and 4,000 lists behind
a graph and a flat quantizer. The flat one always won. faiss ran in process, on one of the host's other busy cores, with each bitmap made beforehand. Trellis's figures, from `scripts/filtered`,
include parsing and testing the filter, the network, and 200 inserts a second. Those marked ° were taken after the order began to travel, with no writes, and their recall is that from before.

| Filter | Recall | Trellis | HNSW | IVF | Ratio to the better | Scanning a ready list of ids |
|---|---|---|---|---|---|---|
| 50% | 0.986 | 712 | 832 | 2,042 | 0.86 | 45,416 |
| 10% | 0.984 | 1,170 | 935 | 1,675 | 1.25 | 9,342 |
| 1% | 0.982 | 1,018° | 5,163 | 1,147 | 0.89 | 2,074 |
| 0.1% | 0.988 | 952° | 36,390 | 1,683 | 0.57 | 546 |
| 0.01% | 0.996 | 1,423° | over 52,000 | 3,029 | 0.47 | 403 |
| One seller | 0.994 | 1,458 | over 54,000 | 2,039 | 0.72 | 49 |
| One region | 0.979 | 1,247 | over 58,000 | 2,999 | 0.42 | 1,794 |

**The aim of a half is missed for five filters of seven.** One process that already has a seller's ids is thirty times cheaper than a tour of six or seven servers. It was not run at 10M.

## A change of payload
`scripts/filtered` sends 4,000 of each a second, and takes the servers' CPU over idle. At 1M of 96 a change took 526 µs and an insert 1,352, which is 0.39. At 2.5M of 256 it was
about 680 and 1,220, which is **0.56, and misses the aim of a half.** The control thread has four fifths of a change, the kernel 38%, and the columns about 4%. They now prefetch a
point's old keys while its payload is parsed, which was not timed. A change still carries its vector through two logs. Leaving that out is untried.

## At 10M, the small runs had misled us
[The figures](runs-after-d7f54cc.md#filters) are of f73d1028, on an idle 32-core EPYC. Walks scaled as expected. Scans did not: the 1% filter took 2,378 µs against 1,018 at 1M, and the 0.01% filter 5,258 against 1,423,
while an unfiltered search cost no more. They scored only 4,007 and 235 codes, so scoring is not the cost. We guess that it is testing the filter in cells that then yield nothing, but did not profile it.

The mix met its conditions only at 86 a second. From 78 to 625 its median stayed at 4 to 6 ms, and its p99 at 21 to 32. So single searches are too long, and more cores would not help.
At k = 10 the far filter already scans 22,000 codes over five visits. The next step is to time each kind of filter in the mix by itself.
