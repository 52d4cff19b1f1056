# H10: an imported partition stayed down with two of its three voters up

**How it showed.** Simulator seed 7000477. A server was away while a partition was imported, and the placement gave it up. The leader died
before the replacement could vote. The server returned, and the partition stayed down.

**Cause.** The server was still a voter, but started its replica only from the first checkpoint's blobs, and only if it was in the
placement. The others had deleted those blobs, and without a leader they could not send a snapshot.

**Fix.** While the group has no leader, an initial member that is out of the placement, or whose copy has failed, starts without the files
(`node/src/member/replicas/arrival.rs`). It is then a damaged replica: it votes and keeps the log, and gets its state by a repair. This is
as safe as any first start, since a member that has run before is never created again.

**Tests.** The three in `sim/src/late_members.rs`. The two in which the placement gives the member up fail without the fix. The member
is cut off in them. One that restarts instead, after another voter has died, first waits for that voter or for `--without-witness`, as
[L1](bug-L1-old-disk.md#what-cannot-be-had) requires. On four or more servers a cleverer rule could avoid that wait, so it is
still a known issue: `known_issue_h10_a_server_that_returns_need_not_wait_for_one_that_died_long_after_it`.

**Cost.** No format changes. Such a replica is reported as damaged until it has been repaired or removed.
