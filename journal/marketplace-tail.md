# Which of the marketplace's searches are long

**The problem.** [At 10M](runs-of-f9f734c1.md#the-marketplace-mix-has-no-rated-load) the mix had a p99 of 29 ms and 0.15% partial at any rate. **We found two likely causes, and mended neither.** The mix has not been rated again.

**Method.** [This patch](marketplace-tail.patch) to the examples builds on [another](rungs-at-scale.patch), whose examples it replaces. 8M rows of the stand-in, of 96 dimensions and not 256, on ten servers in one process, with warm caches and a busy host. Each line has 4,000 searches for 100, with the evidence of an import. A random filter here is one range.

| Filter | CPU, ms: mean | p99 | p99.9 | Hand-offs | The longest |
|---|---|---|---|---|---|
| None | 0.7 | 3.0 | 10 | 0.9 | 0.1% fall back, and scan 970,000 codes. |
| 50% | 1.1 | 4.1 | 14 | 1.4 | 0.2% fall back. |
| 10% | 1.6 | 4.9 | 9 | 1.3 | |
| 1% | 1.8 | 4.6 | 7 | 2.1 | |
| **0.1%** | **3.9** | 7.1 | 8 | 3.7 | All are alike. |
| **One region** | **3.8** | 7.4 | 11 | 3.6 | 0.3% begin as walks, and take over 3,000 steps. |
| 50%, at rung 6 throughout | 3.5 | 14 | 21 | 3.2 | An idle server does this for the first 4 ms. |

Ten real servers with 3M rows of 256 dimensions and the real filters agree. One or two searches at a time took 8.3 ms on average at 0.1%, 8.5 for a region, and 3.4 to 5.5 for the others.

## The p99 belongs to ordinary narrow scans

A fifth of the mix is the filter of 0.1% or a region. Those go beyond the 1,024 cells that the baton ranks. Each holder then scores all of its centroids, and the search tours every partition, in series.
The profile is flat: no function has over 13%, and scoring codes has under a tenth. Trials would let them earn half the patience, but only clients' searches are tried, and ten seconds of priming bring few.

Prefetching centroids and verdicts, and not scoring the centroids of scanned cells, saved 5.6% at 0.1% and 1.8% for a region. It saved nothing at 1% or 10%. The settings took turns by query. That was kept.

## The partial ones are probably walks that fall back

Their share is about right, and they are the only ones that scan a million codes. A search for a hundred has a quarter of the trials, so more of its bins are rare.

| Trials for a hundred; no filter | At rung 5 or more | p99.9, ms | `centres-and-parts/part`, which has 1,000 and then 2,000 |
|---|---|---|---|
| 1,500, as now | 7.1% | 10 | 0.987 |
| 3,000 | 3.6% | 4.8 | 0.979 |
| 6,000 | 1.6% | 4.9 | |

**Twice the trials were not kept.** The change is `COSTLY_KIND_DIVISOR`, from 4 to 2. It would not mend the p99, and hard kinds lose by it, which is how [bug 830](bug-830-floor-for-a-hundred.md) was found.

## What to try next
Postings that belong to a replica, so that a narrow filter costs its matches and not the cells. And trials of scans in the import, so that they begin at a cheap rung.
