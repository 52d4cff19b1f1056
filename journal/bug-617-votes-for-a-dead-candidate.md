# Voters waited four seconds for a candidate that had died

**Found.** By the simulator, with seed 7101539 at afd67a6b. A leader handed a group to a server that lost power just after it had asked for votes. The other two elected nobody within the grace period.

**Cause.** A voter keeps up to 30 ticks off its election time-out while its vote waits for notaries. It took any held message as the sign of that, and looked just after the same tick had
repeated the vote, which is always held for a moment. So every election whose candidate failed was prolonged in full, with or without a hand-over.

**Fix.** A voter prolongs an election only while it hears the candidate, and a vote of that group is still held from before the tick.

**Cost.** A candidate whose own notaries take longer than an election time-out may now be replaced by a voter whose notaries are prompt.

**Test.** `failover::writes_resume_within_the_grace_period_if_a_successor_fails_at_any_point_of_its_election` tries six faults at 60 moments. Before the fix, writes stalled for about 4 s.
