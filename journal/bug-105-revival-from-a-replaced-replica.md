# 105: a revival went on from a replica that had been replaced

**Found by** an independent test of the operator's procedures, on real processes.

**How it showed.** A died, and its replica was rebuilt on D. Later the other two lost their disks. With A started ten seconds before D, all 1,000
later points were gone and 50 deletes were undone. With D first, nothing was lost.

**Cause.** A replica asked only the servers that its own membership and its own copy of the placement named. So the stale disk chose its judges.

**Fix.** Every group's revival now asks every server of the cluster, and waits until its server has the newest metadata that any of them has
(`node/src/member/roll_call.rs`). Asking only the newest placement was not enough: a replica that a move is about to give up is in no placement, and may be the
best. A server that has a later member than the one it is asked about now says how far that has got, so the request to revive reaches it.

**Cost.** A partition's revival waits for servers that may never have held it. One that is gone for good must be replaced, drained or named with
`--without-witness`, as the metadata's revival already required.

**Tests.** `a_replica_that_was_replaced_waits_for_its_successor`, `a_replica_that_the_placement_has_given_up_is_used_if_it_is_the_latest`.
