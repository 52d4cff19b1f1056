# 711: centroids and frames give deleted vectors away (open for centroids)

**Found by** the work on [704](bug-704-hints-and-anchors.md).

**Cause.** A centroid is the exact mean of a cell's sample, so subtracting the live points leaves the deleted one. The mean of equal points is that point. A frame's origin was
the median of the first upsert, which may be one vector. Neither can be replaced without moving or encoding the vectors again, so both would have to be made fit to outlive their points.

**Frames: mostly fixed.** An origin is now rounded by at least four times the length of what the rows differ by. It only has to take out offsets of 10,000 times that length.
`an_origin_keeps_nothing_of_what_tells_its_rows_apart` failed before. *Left:* the large components of a lone first vector, rounded, and frames that are stored already.

**Centroids: tried, and undone.** In [the patch](bug-711-coarse-centroids.patch), a centroid is the mean of a cell's *different* points, of which there must be two. It is rounded to a grid of
8 to 16 times the pull of the farthest of them, in imports and revisions. Subtracting the others then gave a worse guess than the centroid itself, and no copy of a vector became a centroid.
The tests of imports, of nodes and of hard data on real servers passed. But six of the 237 tests of searches failed:

| Test | With the patch | Allowed |
|---|---|---|
| Recall among rows with a Unix time, under `dot`, with no frame | **0.305** | 0.95 |
| Codes scanned to link among equal points | 197,120 | 80,000 |
| Codes for a query outside every cluster | 152,397 | 150,000 |
| Codes scanned beside full lists | 11,586 | 10,000 |
| Partial searches far from a lost partition | 191 of 3,712 | 5% |
| A planted vertex is reached by its edges | not reached | |

The first two have many rows that the rotation rounds to one point, and which probably need a centroid exactly there. That was not traced, nor were the others. Wrong answers are worse than this bug.

| Option, not built | Why not |
|---|---|
| A generation after deletes | It reads every record and moves vectors, under steady deletes three times a day. But only this would mend stored routers, and could let a centroid equal a point for as long as that lives. |
| The anchors' coarse median | It needs 32 points, and a cell may have four in the sample. |
| Random noise | The same input must give the same plan, so its seed would be known. |

So the bug has not been shown to be unavoidable. `known_issue_711_no_centroid_is_a_point_that_was_imported_twice` is expected to fail.

## A second look, by reading only

A generation after deletes is the one sound way that is known, and it is not small. A centroid decides homes, so it changes only by retiring its cell and writing the cell's vectors again.
A plan samples 64 rows for each cell of about 1,750, and does not record which. If it did, deleting 1% of the rows would still taint about half of the cells (1 − 0.99^64), and so rewrite half of the
collection within `--erase-within-s`. Generations also wait for every server, whereas erasure must not. A whole fix must besides blank the centroids of retired cells, which routers keep, and renew
those of the groups above them. A part of that would cost the rewrites and still leave the leak, so nothing was changed.
