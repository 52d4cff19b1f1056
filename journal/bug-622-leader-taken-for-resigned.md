# 622: a rebuilt replica never followed its leader

**Found by** the random rollbacks that were added for [607](bug-607-dead-notaries.md).

**How it showed.** Three disks were replaced in turn, with no checkpoint between. The last replica stayed at its first entry for ever.

**Cause.** It began from the first checkpoint, and so greeted the member that its leader had replaced. A server answers such a greeting with a heartbeat from its present
member, lest the sender revive the group. That heartbeat claims no role, so the replica took it that its leader had resigned. If it came after each true heartbeat, the replica never said that it followed.

**Fix.** That answer goes only to a sender that is no member. A member gets true heartbeats, which say as much.

**Test.** `a_replica_that_knows_only_its_leaders_predecessor_catches_up`, seen to fail.
