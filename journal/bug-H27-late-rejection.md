# H27: after a late rejection, a leader sent its only follower nothing more

**How it showed.** Simulator seed 11005260 broke `Recovers` at e00af806. One of a partition's three replicas lost its disk. The other two kept their
leader and their leases, but committed nothing more, not even the change that would rebuild the third. Writes timed out or were refused. Nothing was lost.

**Cause.** Appends and their answers had been reordered. The follower had acknowledged entry 303, and the leader was probing from 304, when an older
rejection at 303 arrived. While it probes, the `raft` crate does not compare a rejection with what was acknowledged, so it went back to 303.
The tail had dropped that entry, since every voter had it. So Raft sent nothing, and the leader offered a snapshot at 303, which the follower did not need.
The follower's heartbeats said that it had applied 303, but the leader passed that on to Raft only if it was more than had been acknowledged.

With a third voter running, later entries are committed, and a later snapshot ends the wait. Without one, only a change of leader did.

**Fix.** The leader also passes on what a follower has applied if the next entry to send is not beyond it (`match_applied` in `consensus/src/group/leader.rs`).
A follower that has yet to apply that entry learns from the offer that it is committed.

Ignoring every rejection of an acknowledged entry would be simpler. But a follower whose disk has gone back unnoticed rejects such entries in earnest,
and must be sent them again.

**Test.** `a_rejection_that_arrives_late_does_not_stop_a_follower_from_being_sent_entries` delivers the messages in that order. Without the fix no write
settles afterwards. The seed passes too.

**Cost.** None. No format or message changes. The follower may still wait until its next heartbeat.
