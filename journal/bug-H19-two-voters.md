# H19: one lost disk stopped a cluster that was growing to three

**How it showed.** A lone server with data was joined by two more. One of those was emptied while the third replicas were being copied. The
partitions had no leader until `--revive`, although the survivor had every write.

**Cause.** A group passes through two voters, whose quorum is both. Going from one voter straight to three would leave the data on one disk
for longer, and would not help a cluster of two.

## The fix
The survivor [revives](bug-L3-revival-during-a-rebuild.md) the group with no flag (`consensus/src/group/pair.rs`), if the other's server is up with
another disk. Nothing was committed without it, so the revival is not counted. The usual checks that the group does not live on elsewhere
apply, and two more:
- In this boot, and with these two voters, the replica has led with its membership settled, or has been level with its leader's commit index.
  Otherwise its disk may be old, or it may lack what the earlier voters committed. No other change of voters may be in its log.
- It takes no proposals until it has a second voter again, so no write is saved on one disk. The membership itself shows that state, so it lasts
  through a restart.

This also covers a second disk that is lost after a first has been replaced by a learner.

## What is left
A survivor that has restarted since it last heard the other does not go on. In a cluster of two, nothing tells its disk from an old one, since
the only witness is the lost disk ([L1](bug-L1-old-disk.md)). A third server may have joined too late to know. Nor does a survivor go on in the second
or so around a change of voters, in a group that an operator has revived before, or before format 4. `--revive` mends all of these.

**Tests.** `a_group_of_two_voters_goes_on_from_either_and_settles_nothing_on_one_disk`, `a_group_of_two_voters_does_not_go_on_from_a_disk_that_may_be_old` and
`a_cluster_that_is_growing_to_three_outlives_the_loss_of_either_disk`. `a_cluster_that_is_growing_to_three_outlives_a_lost_disk_and_a_restart_of_the_other`
is expected to fail.

**Cost.** No format changes. A copy that was under way begins again. After a revival of the metadata before format 4, which is not counted either, changes wait for its second voter.
