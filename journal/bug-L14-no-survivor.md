# L14: a group with no surviving replica cannot be revived (open)

**How it shows.** Three of five disks are lost, so that one partition has no replica left and others have one. `--revive` gives those
others a leader, but they wait for ever to compare themselves with the lost one, and answer nothing meanwhile. Nothing can be exported,
since a list needs every directory. If the collection is sealed, none of its partitions answers. Likewise the metadata stays without a
leader if all of its voters lose their disks, although every other server has a copy.

**Why it is open.** Going on without the lost partition is not safe while it may only be down ([L2](bug-L2-revival-that-missed-writes.md),
[W10](bug-W10-searches-after-a-revival.md)). The likely fix is to found it again, empty and counted as revived, which would seal the
collection and let the rest be exported. That needs proof that no server has a replica, and today only a replica can ask for that. It has
not been tried. Nothing on the surviving disks is erased.

**Tests**, both expected to fail: `known_issue_l14_what_survives_the_loss_of_a_whole_partition_can_be_exported` and
`known_issue_l14_the_metadata_is_revived_from_a_copy_when_no_voter_survives`.
