# 704: a dropped collection stayed in `hints`, and a cell's first vector stayed in its anchor

**Found by** an independent test of storage, on real processes.

**Hints: fixed.** The file, which has a code for each far group, was unchanged 90 s after the drop. It was saved when a summary changed, and not when one went. Now it is saved then too.
The test is `the_far_groups_of_a_dropped_collection_leave_the_disk`.

**Anchors: fixed.** An empty cell's first slab is anchored at its first point, and the rotation is fixed, so the test read that vector back to within 3e-7.
So is a clump's anchor. An imported slab's is an exact mean, from which the live points can be subtracted.

One rule covers all three, and needs no history. An anchor may stay if it equals a live point, or if at least 16 live vertices use it and it lies on a grid of about a
sixth of their spread. After deletes, a leader looks at each slab. For one that breaks the rule it proposes `Reanchor`, reads the live records, and sends their new codes
as `Recode`. Both commands are in format 8.

| Option | Why not |
|---|---|
| Never begin with a point | With one point there is no spread to round to, and a clump's anchor must lie inside the clump. It would not help stored anchors, and a live point is in the files anyway. |
| Make the new codes from the old | A code states its own error, and exact searches rely on that. |
| One command, which fails if the slab has changed | A slab that is written without pause would never be done. Instead, inserts get a second code meanwhile. |
| Put the new slab's image in the journal | An image has the places of records, which a checkpoint under way may change. |

Only the chosen design was built. Its first version failed 3 of 80 simulated seeds: a linking search took its vertex's new code for a reused slot, and left the vertex unlinked.
Such searches now begin again.

**Cost.** After a partition's first delete, its leader reads all of its records once, and about 65 bytes for each vector of 96 dimensions go through the log (by arithmetic).
That is paid from the budget for sweeps.

**That cost was too high.** At 100M the lap began ten minutes after the leaders did. From then on p99 doubled, a search took 240 µs more, and 39 KB were written for each insert, where it is 8 at 10M. (That the lap was the cause is by reading, and by its timing.)
So an import now rounds each slab's mean to the grid, unless the slab is so small or has such an outlier that one point could move it by a step. Such slabs never need other anchors.
For the rest, and for older imports, a lap rests after each slab that it changes: for 5 s, or less if it must to end within a twentieth of `--erase-within-s`.

**Centroids.** An import of one row, or with a far outlier, made that point a centroid, and so could a revision. No new centroid is made from fewer than two points.
**Left:** a router cannot change without moving vectors, so centroids stay exact means, and older routers keep theirs. A frame's origin stays too. That is known issue 711.

**Tests.** `the_first_vector_of_a_cell_is_erased` was the expected failure. `no_anchor_outlives_its_point_while_its_slab_is_written_and_every_code_stays_true` and
`no_centroid_is_one_of_the_points` were written after the fix. The audit's fault `erasure` now finds a rotated vector by its length: it reports a breach with the build before the fix, and none after.
