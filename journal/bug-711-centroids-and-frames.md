# 711: centroids and frames gave deleted vectors away (partly open)

**Found by** the work on [704](bug-704-hints-and-anchors.md), and an independent test of it.

**Cause.** A centroid was the exact mean of a cell's sample, so subtracting the live points left the deleted one. The mean of equal points was that point. A frame's origin was
the median of the first upsert, which may be one vector. Neither can be replaced without moving or encoding the vectors again.

**Fix.** They are made so that they may outlive their points (`vector/src/coarse.rs`).

- A centroid is the mean of a cell's *different* points, of which there must be two. It is rounded to a grid of 8 to 16 times the pull of the farthest of them. Subtracting the others then gives
  a worse guess than the centroid itself. Imports and revisions both do so.
- An origin is rounded by at least four times the length of what the rows differ by. It only has to take out offsets of 10,000 times that length.

| Option | Why not |
|---|---|
| A generation after deletes | It reads every record and moves vectors, under steady deletes three times a day, and needs every partition to be up. |
| The anchors' coarse median | It needs 32 points, and a cell may have four in the sample. |
| Random noise | The same input must give the same plan, so its seed would be known. |

Only the chosen design was built.

**Cost.** By arithmetic, a centroid of 64 sampled points moves by 4% to 7% of its cell's radius, and one of four by about the radius. Copies of one vector no longer get a cell to themselves,
so a collection of only a few different vectors may end up in one partition.

**Left.** A centroid must lie among its points, so it still shows where a crowd of nearly equal ones was. Someone who has a candidate vector and all the others may still test whether it was there.
A frame can keep the large components of a lone first vector. Stored routers and frames are not changed. None of this has been shown to be unavoidable.

**Tests.** `no_centroid_is_a_point_that_was_stored_many_times`, `subtracting_a_cells_other_points_from_its_centroid_gives_no_point_away` and
`an_origin_keeps_nothing_of_what_tells_its_rows_apart` failed before the fix. `known_issue_711_no_centroid_is_near_a_crowd_of_nearly_equal_points` is expected to fail.
