# A13: a voter went back to a slow leader in the middle of an election (open for split votes)

**How it showed.** Once the fix of [A11](bug-A11-overtaken-batches.md) had shifted the simulator's traces, a write ended unknown in seed 60 of
`a_link_that_breaks_just_after_others_have_healed_fails_no_write`. Its group had no leader for 0.42 s.

**Cause.** A voter found its leader slow, and granted a pre-vote. Half a millisecond later the leader's mark lapsed, so the voter took its next entry and
followed it again. The candidate had begun a new term, which deposed the leader, but its log was now behind both others, and it could not win.

**Fix** (`consensus/src/group/heartbeats.rs`). A voter that has begun to ignore a leader does so for the whole two ticks, even if the mark lapses.
With the same trace up to that moment, the election then took 4 ms.

**Test.** `a_voter_does_not_go_back_to_a_slow_leader_that_recovers_in_the_middle_of_the_election` times the lapse between a pre-vote and its vote.

**Cost.** An election that fails may hold up writes for those two ticks, as it already could. No format changes.

**What is left.** An election against a slow leader can still fail once, and then its group has no leader for 0.4 s or more. Writes with a deadline of 0.4 s ended unknown
for that reason in 3 of 400 further seeds of that test (168, 372 and 462, at 0182141). In two, both followers stood within a millisecond, and split the vote.
In the third, the voter had taken an entry that the candidate lacked. No fix has been tried. `known_issue_a13_a_split_vote_…` forces a split, by pausing
the first candidate until the second one's turn. The group then has no leader for 0.47 s.
