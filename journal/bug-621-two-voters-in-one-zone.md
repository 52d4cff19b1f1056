# Bug 621: a change of membership put two of three voters in one zone

**Found by** a developer, in seeds 7301289 and 7301343 of the simulator, which break `ZonesStaySpread` at fccc919e.

**How it showed.** Four servers were in three zones. A partition with two voters in different zones entered a joint
membership that dropped one of them and added both servers of the third zone. It could then not survive that zone's loss.

**Cause.** In both seeds a zone's only server was down for long enough to be given up, so the planner gave its vote to a zone that had one. The server
came back before the vote had passed, and the group carried the plan out all the same. The checker excuses that as a repair if the group has three voters. Here one had lost its
disk, and since the fix of [114](bug-114-voters-that-nobody-chose.md) it is no longer promoted first. So that fix only brought the needless step to light.

It had a defect of its own, found by reading. A wanted server that was up but never caught up kept a ready one from the missing vote for ever.

**Fix.**
- The planner undoes such a repair if the old server votes and serves again, and the receiver does not vote yet (`planner::reinstate`).
- A group gives it 15 s for that, before it drops a running voter for a set in which one zone gains the majority.
- The wait of 114 ends after the same 15 s, and applies only while the voter to be replaced is running.

**Rejected** without a trial: promoting the rebuilt voter first, or widening the checker's excuse. Either would pass the seeds and leave two voters in one zone.

**Tests.** All three failed before the fix, and both seeds pass.
- `a_server_that_is_back_before_its_vote_has_passed_to_a_taken_zone_keeps_it`
- `a_host_has_time_to_think_again_before_a_running_voters_seat_gives_one_zone_the_majority`
- `a_replica_that_never_catches_up_does_not_keep_another_from_a_missing_vote`

**Cost.** Such a repair is 15 s late if the group hears the old server and the planner does not want it back.

**What is left.** If the metadata has no leader for those 15 s, the vote passes, and rebalancing moves it back later. A rebuild that takes longer passes through the mixed voters of 114.
