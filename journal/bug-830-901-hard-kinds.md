# Bugs 830 and 901: poor replies to hard kinds, and cases that were never measured

**Found by** a review of what the documents admit. Up to one search in twenty of some kinds found under half of its neighbours, traffic made that worse, and most of `tests/hard` had not been run on the ladder.

## What the baseline mended

Those kinds are like a part of their neighbours, as [faint rows](bug-1401-1404-faint-rows.md) are, and what protected them was that their bins were rare. Their rung now comes from the baseline, which traffic cannot lower.

| In one process | Recall before | Now | Under a half, before | Now |
|---|---|---|---|---|
| `centres-and-parts/part`, k = 100 | [0.962 to 0.987](bug-830-floor-for-a-hundred.md) | 0.9999 | 1.4 to 4.4% | 0 |
| Faint styles among 250,000 upserted rows, k = 10 | 0.889 | 0.998 | 2.8% | 0 |

## What is left

A search for one result either finds it or has nothing, so the target of 0.95 allows ten times the suite's limit of 0.5%. Three kinds were over that limit, and all were over the target:
`hybrid-catalogue/brand-elsewhere` with 2.3%, `words-cosine/analogy` with 1.7%, and half a style on 1401's data with 1.0%. No kind was over it for 10 or 100 results.

We tried higher rungs for the first. Rungs 6, 7 and 8 miss 2.8%, 1.5% and none, and rung 8 scans the whole collection. Faint rows show nothing there. A longer fallback for one result would make more of those searches
partial in large collections, where too many are already (2201). So it was left, and `known_issue_830_...` shows it.

## The suite

27 cases were run in the `hard` example, imported on ten servers, with 300 queries of each kind at k of 1, 10 and 100. The least recall of their 324 rows was 0.983, and that of a quickest tenth 0.967.

They were `clumps`, `clumps-later`, `clumps-later-dot`, `far-region`, `long-100`, `long-100-later`, `varied-norms-dot`, `mostly-deleted`, `clusters-emptied`,
`uneven-clusters`, `clusters-128`, `tight-blobs`, `strange-queries`, `gaussian-8`, `gaussian-32-dot`, `heavy-tails`, `grid`, `offset`, `words-cosine`, `fashion`,
`recommendations`, `taxonomy`, `crossing-manifolds`, `two-modalities`, `hubs`, `unscaled-table`, `model-replaced`. No list says which 54 cases had been measured before,
so some may be among them. Those under 50,000 rows earn no evidence, and so fell back.

The rest were not run, for lack of time, and none on real servers. So 901 stays: a kind that looks like stored rows, and like no made-up query, still gets their effort until its own trials refute that.
