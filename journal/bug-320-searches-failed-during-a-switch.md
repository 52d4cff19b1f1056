# Bug 320: searches through an alias failed while it was switched

**Found by** an independent test of recorded histories. Over 60 switches, 10 of 12,080 searches got 504, and none through another alias.

**Cause.** During a switch only the metadata's leader can say what the alias means. It names a version, and the lookup waited until this server had saved that version, which it heard of only once another server had saved it.
So a search's 50 ms had to cover two syncs.

**Fix.** The leader's answer makes the server ask for the version at once. A lookup of an alias is answered from that copy before it is saved, if the collection itself is the same in both copies.

**Rejected.** Letting partitions vouch until they are fenced: the wait would remain between the fence and the switch's end.

**A second cause.** After that fix, 30 of 3,927 searches still failed on a busy host, against 9 of 4,221 through another alias. That was put down to the CPU. But a follower held its answer to the leader's
Raft read until its own entries were synced, and a switch writes entries. That answer says only that the follower knows no later term, so it now waits for the vote alone.

**A third cause.** A server with a lease first had it renewed, and only then asked the leader. If its disk was slow the renewal never came, and the lookup waited for the next tick. For an alias it now asks at once, which costs the metadata's leader a read.

**What is left.** A search during a switch needs a round trip to the metadata's leader and its majority. Above 50 servers it may also wait for the pause between copies of the metadata, which was read and not run.

**Tests.** In the simulator, `a_lookup_of_an_alias_that_has_just_changed_waits_for_no_disk`, and `no_lookup_of_an_alias_waits_for_a_disk_or_a_timer_at_any_moment_of_its_switch`, which allows no failure with syncs of 60 ms.
The latter replaces a test on real servers that compared two rates of failure, and so depended on the host.
At first its syncs took up to 60 ms, and one in fifty up to 600. That had the leader deposed as slow, and a lookup failed, for 2 seeds of 40. Each sync now takes the full 60 ms.

**A fault of the harness.** The new timing made seed 8 of `random_faults_allow_no_stale_answer_while_read_replicas_come_and_go` end with no leader. It swaps a disk only once a group is whole, so that a minority is lost.
But it took an outgoing voter for a read replica, and so took the disk from one of a joint configuration's two outgoing voters. A whole group must now also have left its joint configuration.
