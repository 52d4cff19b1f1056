# Near duplicates, and other clumps

## The problem
Sellers upload the same photo again and again. At 48edeca, among 100 copies of one vector with a little noise, recall was 0.2 to
0.4, in replies marked full. Among 1,000 it was 0.02. A new region far from every centroid scored 0.2. The case `clumps-later` of
`tests/hard` scored 0.08 at its worst, and `far-region` 0.20.

There were three causes, and more effort cures none of them at a bearable cost.

## Codes that cannot rank a clump
A code's error is a tenth of its point's distance from the anchor, which was the cell's centroid. A *clump* is a set of points much
closer to each other than that, so their codes come out in random order.

- **Read the whole clump.** The codes' error is known, so this is correct, and it is what a wide beam did. It costs 10,000 reads for
  a clump of 10,000.
- **A cell for each clump.** A change of cells does that in the end, but it comes seconds or hours after the writes.
- **More anchors in a slab.** Chosen. An insert that finds 12 vertices within a tenth of its squared distance from the nearest
  anchor becomes an anchor itself. It costs one byte a vertex, depends only on the log, and so is the same on every replica. A search
  among 3,000 near duplicates reads a few dozen records.

The first 12 members keep their coarse codes, and that went wrong twice.
- An insert judged its neighbours by those codes, and so made anchors that no clump needed.
- The 12 all err the same way, since they are nearly one point. If they err low they fill the shortlist and set a score to beat
  that no true result reaches. So a coarse code now counts for less in that score (`walk/results.rs`).

Three more faults of the shortlist showed later, all with coarse codes.
- **Across servers.** Lucky codes in the baton's beam kept the next holder's vertices out of it, so that holder read nothing. While `tight-blobs`
  was leaving its first cell, a tenth of its searches were poor. A holder now measures its vertices against the earlier holders' exact hits.
- **Across slabs.** A few members of a clump lay in a neighbouring cell, which had no anchor for them. They were judged by the error of the fine
  codes, and 2.8% of searches for one result missed. Among clumps, every scored vertex is now judged by its own error.
- **At k = 1** three standard deviations are too few, since the score to beat is an estimate too: up to 2.5% missed. It now takes five.

## Copies that crowd the beam
With 50 copies of every photo, a beam of 50 holds one photo. All of its edges lead to the same places, so the walk ends at once, and
to the stopping rule it looks well explored. The import's lists of candidates were crowded alike, which left the graph in pieces.

Now only the first of a set of copies enters the beam. The rest are listed beside it, and can still be results (`copies.rs`). They are
recognised by a hash of their codes' signs, so an ordinary vertex costs two lookups in a small table.

| Worst kind of query | Before | After |
|---|---|---|
| `photos-50-times` | 0.56 | 0.999 |
| `photos-8-times` | 0.89 | 0.996 |

## A clump with a cell of its own
After a change of cells, recall beside a clump of 1,000 fell from 0.99 to 0.93. Only a real cluster showed it, since the cases that
run in one process never change their cells. The clump's centroid was twice as far from the query as the home cell's, so the search
passed over it. But the cell was so tight that its vertices were as near as those at home.

The search already scored a few arbitrary vertices of each near cell, as entry points. Now it scans a cell if those samples score
nearly as well as its best vertices (`stopping/samples.rs`). The first attempt asked for a sample among the best 40, and missed by a hair.

## What is left
Under the dot product a code's error is in proportion to the query's length, and not to its distance from the anchor. So anchors help
less there: `log-lines` reads 250 records a search, and 15 under cosine.
