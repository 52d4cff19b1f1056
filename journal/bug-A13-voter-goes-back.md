# A13: an election against a slow leader failed, and left its group with none

**How it showed.** Writes with a deadline of 0.4 s ended unknown in about one seed in a hundred of
`a_link_that_breaks_just_after_others_have_healed_fails_no_write`. Their group had no leader for 0.4 to 1.1 s.

**Causes and fixes** (`consensus/src/group/heartbeats.rs`). Each time, a candidate had begun a new term, which deposed the leader, and then could not win.

| Cause | Fix |
|---|---|
| The leader's mark lapsed just after a voter had granted a pre-vote, so the voter took its next entry. | A voter that has begun to ignore a leader does so for the whole two ticks. |
| Both followers stood within a millisecond, granted each other's pre-vote, and split the vote. Their turns coincide if they find the leader slow two ticks apart. | The worse candidate, by log and then by id, gives way as it grants the other's pre-vote. It does so only if the two are a majority, so that one which cannot win holds up nobody. |
| The voter had stood too, and went back to the leader when it was rejected. It then had an entry that the candidate lacked, and each waited out a whole time-out. | One that has given way goes on ignoring the leader. |
| The two ticks ended between the pre-vote and the vote. The voter then had a leader again, and Raft ignored the request. | A follower leaves its leader when a voter asks for its vote in a later term. That term deposes the leader anyway. |
| Messages can overtake each other, or a candidate can pause, so these can still happen. | A voter that refuses its vote as the better candidate stands at its next tick, out of turn, unless the election has ended or it has voted for another. |

Who may vote for whom is still up to Raft. Nothing relies on a follower's refusing to vote while it has a leader: reads ask a majority, and no lease depends on an election.

**Tests.** `a_voter_does_not_go_back_to_a_slow_leader_that_recovers_in_the_middle_of_the_election`, and these, with the time for which the group had no leader:

| | Before | Limit now |
|---|---|---|
| `two_followers_that_stand_against_a_slow_leader_at_once_do_not_split_the_vote` | 465 ms | 120 ms |
| `a_voter_that_has_taken_an_entry_which_the_candidate_lacks_stands_at_its_next_tick` | 1,145 ms | 120 ms |
| `a_voter_that_has_gone_back_to_its_leader_still_votes_in_a_term_that_has_begun` | 810 ms | 120 ms |
| `a_split_vote_is_settled_without_another_time_out` | 240 ms | 150 ms |

In the simulator, 3 of 400 further seeds failed a write before. None of 600, which include those, does now.

A review had a former leader with the longest log go on standing while it could hear nobody. Giving way to it delayed no election on links of up to 150 ms, and at 200 ms it cost 0.3 s.

**Cost.** The early retry can cut short an election that a third voter was about to decide, which then takes another round. No format changes.

**Two former leaders.** Seed 41 later failed again. One follower won an election a millisecond before the other began the next. Both of its voters had then just led, and had an entry that it lacked. A former leader never
stood out of turn, so the group had none for 1.1 s. One now does so at its third tick, by when a successor that can win has won.
