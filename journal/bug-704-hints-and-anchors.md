# 704: a dropped collection stayed in `hints`, and a cell's first vector stays in its anchor

**Found by** an independent test of storage, on real processes.

**Hints: fixed.** The file, which has a code for each far group, was unchanged 90 s after the drop. It was saved when a summary changed, and not when one went. Now it is saved then too.
The test is `the_far_groups_of_a_dropped_collection_leave_the_disk`.

**Anchors: open, and no fix was built.** An empty cell's first slab is anchored at its first point, and the rotation is fixed, so the test read that vector back to within 3e-7.
Every code of the slab is relative to the anchor. To move it, the slab's live vectors must be coded again from their records, the same on every replica, which needs a new command in a new format.
The expected failure is `known_issue_704_the_first_vector_of_a_cell_is_erased`.
