# L17: changes that were never committed outbid the newest copy at a revival

**How it showed.** Among six servers the metadata's leader was cut off, and logged five changes that never reached anyone. The other voters created a
collection, and then lost their disks. The sixth server knew of the collection. After `--revive` it was gone, though its replicas might have survived, and its ids were given out again.

If the leader had logged a create of its own, the servers ignored the sixth for good, as having [another history](bug-L1-old-disk.md#a-disk-from-a-cluster-of-one).

**Cause.** A revival commits all of the survivor's log. The abandoned changes then had a higher version than the true ones, and so passed for newer.

**Fix.**
- A voter uses nothing from a revived log until `Resume` has been applied (`node/src/member/metadata_voter.rs`).
- If the log contradicts the newest copy, by `Metadata::cannot_lead_to`, the leader gives that copy a version above the log's (`Resumption::new`).
- A server is ignored only until either side hears of a revival, and never by a voter that is in the middle of one (`gossip.rs`).

A contradiction shows only in ids. So the log can still outbid a change that gives out none, such as a drop, which is then undone like one that no survivor had heard of.

**Tests.** `changes_that_were_never_committed_do_not_outbid_a_copy_at_a_revival` and `a_server_whose_copy_contradicts_a_revived_log_is_not_ignored_whenever_it_returns`
failed without the fix.

**Cost.** No format changes. A revived leader waits for its lease before it proposes `Resume`.
