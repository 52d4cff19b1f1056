# L2: reviving a replica that had missed writes lost new writes and crashed servers

**How it showed.** On five servers, one was down for 300 writes, two others lost their disks, and the operator followed the guide.
New writes were then reported saved and never stored. Servers panicked at every start, `check` hung, and the export failed.

**Cause.** A revival takes one partition's log back, and leaves the others where they were. The revived partition numbered its
outbox messages again from an earlier point, so its peers took new messages for repeats and acked them unread. Directories
listed vectors that were gone, and lacked vectors that existed. The only test had one partition.

**Fix.**
- A group's membership counts its revivals. A leader that finds a new one takes no request and no outbox message, and asks every
  other partition how many messages and acks it has had from this one (`replica/src/leader/custodian.rs`). The answers go through
  the others' logs, so they are current. If its own log explains them all, and the layout's version too, the collection is in a
  state that it could have been in anyway, and the partition resumes.
- Otherwise the collection is *sealed*: writes are refused, `check` says why at once, and `status` shows it.
- A sealed collection answers gets and lists from its records (`replica/src/leader/relisting.rs`), so `export` works unchanged.
  An id has the vector with its highest version, unless a directory that lost nothing shows that it was deleted. So a write
  survives if any replica of its vector does, even if its directory entry was lost.
- A committed entry that does not fit halts one replica, with a warning in `status` (`types/src/misfit.rs`). The panic is
  caught, where each assertion might have been made an error, because the indexes and assertions below `apply` run through the
  graph and the store, and a list of them would never stay complete. The same holds for the metadata's commands. A directory
  whose summary is wrong fails its checkpoint and halts too. The simulator fails a run in which any replica halts.

| Instead of sealing | |
|---|---|
| Give the outboxes an epoch, and go on | Not built. The directories, the tombstones' rounds, the edges and a generation under way would each need a repair of their own, on a path that almost never runs. An import already builds all of them from the records. |

**Tests.** `a_collection_revived_from_a_replica_that_missed_writes_can_be_read_in_full` and
`a_collection_revived_from_a_replica_that_missed_nothing_takes_writes` run on four, five and nine simulated servers. Three seeds in
eleven of the simulator end in the same drill (`sim/src/revival.rs`). For entries that do not fit:
`a_committed_entry_that_does_not_fit_halts_its_replica_and_no_other`, `an_entry_that_does_not_fit_does_not_abort_the_server` and
`a_write_that_named_the_wrong_old_entry_fails_the_checkpoint_and_not_the_process`.

The guide's steps were followed once each on four, five and nine real servers under writes. With no survivor behind, nothing was
lost and the collection went on. With one down for 3 s, the export lacked 40 and 146 saved writes, all from those seconds.

**What a review changed.**
- The drill repeated a list that had failed, because a list that is under way when a generation adds directories waited out its whole
  deadline, and then blamed a partition. The gateway now starts such a list again, and the drill repeats nothing
  (`a_list_outlives_a_change_in_the_number_of_directories`).
- The drill counts a disk with bit rot as one of its two. That is sound: rot in the last replica is a third bad disk, and the
  simulator's other faults follow the same rule. Without the rule, the one failure in 73 runs was a last replica whose log had rotted,
  which is [L14](bug-L14-no-survivor.md).
- `a_deleted_id_stays_out_if_its_survivor_missed_both_the_delete_and_the_next_insert` and
  `servers_that_are_only_down_or_cut_off_are_not_taken_for_lost` cover what had no test.
- The first of those once found its id present, and so did four of 32 other seeds. Each had the vector of the later insert, whose outcome was unknown, and none the deleted one.
  With `rebuild_after` at 2 s, a new replica had taken the survivor's place and missed nothing. The test now rules that out, and checks that the delete was saved and the collection sealed.
  Of 100 seeds with that set-up, 94 were sealed and lacked the id. The other six stayed writable and sound, with the later insert.
- A review agreed that the test was wrong, since an insert whose outcome is unknown may take effect. But a replaced survivor then had no test, and both writes had the same vector.
  They now differ, and `a_deleted_vector_stays_out_if_its_survivor_may_have_been_replaced` requires that the deleted one stays out with `rebuild_after` at 2 s.

**Cost.**
- Format 4 has the count, three commands and their messages. No partition is revived in format 3, so a revival ends the ten
  minutes in which an upgrade can be rolled back. While the format is held, it waits.
- A sealed collection takes no writes until it has been exported and imported, however little was lost.
- A revived partition takes no writes or gets until every other partition of its collection has a leader. A sealed collection
  answers no gets while any of its partitions is down.
- Each leader of a sealed collection reads all of its records once, and keeps about 80 bytes for each of its vectors. Neither the
  time nor the memory was measured.
- Searches of a sealed collection at first contradicted its gets. That is [W10](bug-W10-searches-after-a-revival.md).
