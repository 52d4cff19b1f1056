# Bug 335: Qdrant's groups had two versions of one point

**Found by** an independent test of the clients. Beside a writer of batches, 21 of 9,786 replies had an id in its old group and in its new. Beside two writers, 3 of 40 still had too few groups, as in [330](bug-330-groups-lacking-beside-changes.md).

**Cause.** Each group has a search of its own, and their hits were never compared. After 32 rounds the call returned the groups that it had.

**Fix.** The version that is taken first stands for the point in every group. A search that meets another is made again without that id, so the group still gets its other points. Rounds go on until the call's `timeout`.

**Rejected.** Beginning again at each change: it need never end beside a busy writer. Dropping the second hit: the group would lack a point that never changed.

**Cost.** One more search for each change that is met. Hits are read with the grouping member, even if it is not returned.

**Test.** `test_groups_have_one_version_of_each_point_while_all_are_overwritten`.
