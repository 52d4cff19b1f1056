# L17: changes that were never committed outbid the newest copy at a revival

**How it showed.** Among six servers the metadata's leader was cut off, and logged five changes that never reached anyone. The other voters created a
collection, and then lost their disks. The sixth server knew of the collection. After `--revive` it was gone, though its replicas might have survived, and its ids were given out again.

If the leader had logged a create of its own, the servers ignored the sixth for good, as having [another history](bug-L1-old-disk.md#a-disk-from-a-cluster-of-one).
If it had logged a drop, that deleted the collection, with all that had been saved in it since.

**Cause.** A revival commits all of the survivor's log. The abandoned changes then had a higher version than the true ones, and so passed for newer.

**Fix.**
- A voter uses nothing from a revived log until `Resume` has been applied (`node/src/member/metadata_voter.rs`). A follower applies that log before it
  hears of the revival. So it uses nothing while most of the voters that it knows of have lost their disks (`Groups::has_lost_quorum`).
- Every copy is of a committed version, so the newest copy wins (`Resumption::new`). The log wins only if it has passed through that very copy,
  since the lost voters may then have committed and acknowledged the rest. Even so it never begins a drop.
- A change that was sent before the group lost its leader, and is still unanswered after a revival, ends as unknown (`changes.rs`). The log remembers its
  outcome even if the copy has won, so an undone drop would otherwise be acknowledged.
- A server is ignored only until either side hears of a revival, and never by a voter that is in the middle of one (`gossip.rs`).

The first fix let the copy win only if the two had given an id different meanings. That covered a create and a finished drop, but no other change, and not an abandoned drop.

**Tests.** In `node/tests/scenarios/revival.rs`, these fail without the fix: `changes_that_were_never_committed_do_not_outbid_a_copy_at_a_revival`,
`…_do_not_outbid_one_that_gives_out_no_id`, `a_drop_that_was_never_committed_deletes_nothing_at_a_revival`, `a_drop_that_a_revival_undoes_is_not_acknowledged` and
`a_server_whose_copy_contradicts_a_revived_log_is_not_ignored_whenever_it_returns`. The second and third also have a follower survive, and restart the survivors midway.
`a_change_that_only_a_survivors_log_has_is_kept_if_it_follows_from_the_newest_copy` guards the other side.

**A review** ran 3,000 random revivals, with restarts midway, a follower that was slow or cut off, and the loss of a second survivor. None hung, lost a create that a
copy had, began a drop, or gave one version two meanings.

**What was left.** Format 3 counts no revivals and has no `Resume`, and older builds must be able to apply its log. So there the log still wins if its version is the higher.
Declining to revive there is no way out. A survivor's log often
ends in changes that it does not know to be committed, and the format cannot be raised while the metadata is down, so such a cluster would never come back.
[Format 7](format-floor.md) closed it, since a server is in that from its start: `changes_that_were_never_committed_in_format_3_do_not_outbid_a_copy`.

**Cost.** No format changes. A revived leader waits for its lease before it proposes `Resume`. A change that is in a survivor's log, but in no running server's copy, is undone if the
log also begins a drop, or if the leader that proposes `Resume` has it only in a checkpoint. A voter keeps the versions that it has applied but not yet saved.
