# H19: one lost disk stops a cluster that is growing to three (a stated limit)

**How it shows.** A lone server with data is joined by two more. One of those is emptied while the third replicas are being copied. The
partitions have no leader until `--revive`, although the survivor has every write.

**Cause.** A group passes through two voters, whose quorum is both. Going from one voter straight to three would leave the data on one disk
for longer, and would not help a cluster of two.

## A fix that was undone
The survivor [revived](bug-L3-revival-during-a-rebuild.md) the group with no flag, if the other's server was up with another disk. It had to have been level
with the other in this boot, and it took no writes until it had a second voter again. The argument was that nothing is committed without it.

That fails once something has stood in for it. In a cluster of two:
1. Server `a` is paused, and an empty server starts at its address. `b` goes on with that one, and saves a write.
2. The stand-in is stopped, `a` resumes, and `b` restarts with a volume that has failed to mount.
3. `a` goes on too, with no operator. A get there succeeds, and lacks the saved write.

`a` cannot tell this from a `b` that has been down all the while, since the only witness is the missing disk ([L1](bug-L1-old-disk.md)). Letting only one
of the two go on would stop an empty stand-in, but not a clone of `a`'s volume, which loses the write in the same way. A partition that is down, and that
`--revive` mends, is the lesser harm. The fix had also made an exception to the promise that a partition stays down after a second lost disk. That promise stands as before.

**Tests.** `known_issue_h19_a_cluster_that_is_growing_to_three_outlives_the_loss_of_either_disk` is expected to fail.
`one_of_two_voters_does_not_go_on_alone_after_an_empty_server_stood_in_for_it` and `one_of_two_voters_does_not_go_on_alone_after_its_clone_stood_in_for_it` both failed with the fix.

**Cost.** None, since the fix was undone.
