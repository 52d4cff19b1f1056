# L3: `--revive` did nothing during a rebuild

**How it showed.** One disk was lost, and while its replicas were being rebuilt elsewhere a second was. The survivor had every
write, and `--revive` neither brought its partition back nor said why.

**Cause.** A replica revived its group only if all of its voters were in the placement, and a dead server leaves the placement at
once. That rule stood in for the real question: whether the replica has missed its own removal, so that the group lives on
without it. A joint configuration never passed either, and only a sole survivor could revive.

**Fix** (`consensus/src/group/revival.rs`). The replica asks the real question. It needs a fresh answer from every server of its
membership and of the placement, apart from servers that have left the cluster.
- It addresses a heartbeat to the *next* member that the group would have put on the server. The answer is `Absent` only if the
  server has never had a later member. That needs no new message, so it works in format 3 too.
- It goes on only if the lost voters leave no quorum, in either half of a joint configuration.
- All surviving voters become the voters. If any survivor has a later log, even a learner or a read replica, that one is asked to
  revive the group instead.
- A change of membership that is in the log and not yet applied is the base of the new one, and is then skipped. Serials leap, so
  that a member which the lost leader had added counts as removed.
- The survivor with the latest log may not be in its own membership: it may have only a snapshot from before it was added, or an
  entry that removes it. It votes all the same. The simulator found both, as two survivors that each waited for the other.
- Each reason to decline is logged when it first applies, with the server that it concerns.

**Tests.** `consensus/src/tests/revival.rs`: a rebuild, every step of a swap with every pair of lost disks, several survivors, a
read replica that is ahead, and `a_replica_that_missed_its_own_removal_revives_nothing`.

**Cost.** A revival begins only after 1.7 s without a leader. It also waits for a read replica or a rebuild's receiver that is down.
The request to another survivor is a message of format 4; before that, the log names the server that needs the flag.
