# H17: a move blocked the replacement of a voter in another zone

**How it showed.** In the audit's part `changes`, with seed 4803, a server was killed and drained while one of its partitions was moving a replica within
another zone. The drain ended only at `rebuild_after_s`, and left the partition with two replicas in one zone. e9ff9b4 does the same. No data was lost.

**Cause.** The move waited for the dead voter, which its receiver might not replace. The repair skipped the partition, since it had four servers. At
`rebuild_after_s` the dead one was dropped, whatever its zone. Only the beginning of a move was guarded against this.

**Fix** (`cluster/src/moves.rs`). A move is undone if one voter does not serve and is dead or draining, and the zone rules let another server with room
replace it, but not the receiver. The repair or the drain then picks such a server. If there is none, the move stays, and its receiver replaces the dead voter as before.

**Tests.** `a_move_gives_way_to_the_replacement_of_a_voter_in_another_zone`, for a dead voter, a dead and draining one, and a slow and draining one, during
and after the copy. `a_moves_receiver_replaces_a_dead_voter_of_another_zone_if_no_other_server_can` shows what has not changed.

**Trying to break it.** `moves_end_and_keep_the_spread_whatever_happens_to_their_servers` has servers die, slow down, return and be drained between the planner's steps,
over random zones and sizes. In 50,000 seeds the planner never went round in circles, and only a dead voter was replaced at the cost of a zone. But 342 drains stalled, all of those
that we read by an older fault: a move waited for a receiver that had been drained for being too slow to finish its copy. Such a move is now undone, unless a voter is down, since a repair may
choose a draining server on purpose. No seed stalls now. `a_move_goes_to_another_server_when_its_stalled_receiver_is_drained` tries that on whole nodes, but
not on real servers.

**Cost.** The undone move's copy is made again later. Until the replacement has been copied the partition has two replicas that serve, where it could have had three in two zones.
