# Bug 218: searches far from a lost partition were partial (in part)

**Found by** an independent test: among 300 separate clusters, with 2 of 28 partitions lost, 121 of 566 distant searches were partial.

**Cause.** A search wanted its four nearest cells, and those that long edges lead to. Where a cell holds several clusters, those are of unrelated ones.

**Fix** (`search/src/walk/borders.rs`). If the results are nearer than any centroid, and the query is among them, each leader shows how far it is from the border of
such a cell. A cell that is five of their standard deviations away gets no vote. Hints and the fallback are untouched. The case now has 0 of 566, and 3 of 565 with another seed.

**Test.** `most_searches_within_a_separate_cluster_stay_full_...` failed first, with 16% partial, and now has 2.3%. Ruling out only the nearest cells gave 13%.

**Cost.** In one process, over 206 kinds of query at k = 1 and 10 in 21 cases of `tests/hard`, mean recall was 0.9995 with and without it, and no kind lost over 0.0004. Hand-offs fell from 1.23 to 1.15.

**Still open.** Under `dot` every search needs every partition, for [the reason given before](bug-A3-long-vectors-after-a-restart.md). That needs a committed bound on lengths, which was not tried.
Nothing is ruled out while cells change, and nearly all searches with a narrow or an undeclared filter were still partial beside one lost partition of 28.

## Which filters
In one process we lost each of five partitions of 28 in turn, among 300 clusters of 200 rows, and made 300 searches for ten results with each random filter.
These are the partial ones, of those with no true neighbour in the lost partition. All that had one there were partial.

| Matching | 90% | 50% | 20% | 10% | 5% | 1% |
|---|---|---|---|---|---|---|
| Declared | 0 of 288 | 0 of 288 | 0 of 288 | 0 of 288 | 286 of 286 | 244 of 250 |
| Undeclared | 0 of 288 | 0 of 288 | 131 of 288 | not run | 224 of 286 | not run |

At 5% a cluster has about ten matches, so the search must judge by others, which are all about equally far. The undeclared 20% is needless. By reading, its second try lists six times as many
spare vertices, which is more than the cluster has. Widening by the share that has matched might mend it. That changes when searches stop, and was not tried.

## Why a bound on lengths is not enough
This is by reasoning, and nothing was built. Among vectors of about one length, the bound times the query's length beats every real result, so alone it rules no partition out. The partition
would have to promise that its *list* of long vectors stays as it is, and refuse a longer vector until that promise is withdrawn. A server that is cut off cannot learn of the withdrawal, so it needs a lease from a
third party. From the metadata's majority, that would stop such writes whenever the majority is lost, against promise 9.
