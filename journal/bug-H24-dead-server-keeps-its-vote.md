# H24: a dead server kept its vote on the metadata

**How it showed.** One of four servers died, and its replicas were rebuilt. Later one disk was replaced, and the metadata never had a leader again,
with two of its four voters left. No data was lost.

**Cause.** The planner took a dead server's vote only to give it to another. With five servers or fewer, all vote already. So the dead one went on
raising the quorum. It also [held up drains](bug-H23-drain-beside-a-long-dead-server.md).

**Fix** (`cluster/src/voters.rs`). A server that has been down for `rebuild_after_s` loses its vote, if three voters stay. When it returns, the usual
repair gives the vote back. The remaining votes are spread over zones as if it had been drained, so four in zones of two, one and one become three.
The command is `Place`, so no format changes.

**Tests.** `the_metadata_survives_a_lost_disk_after_servers_have_died_one_by_one` on whole
nodes. For the planner alone, `a_dead_server_loses_its_vote_if_three_voters_stay_and_gets_it_back_when_it_returns`, and
`the_votes_come_to_rest_on_live_servers_whichever_two_die_and_whichever_is_drained` for every way to put five or six servers in three zones.

**Cost.** A server that returns after `rebuild_after_s` no longer helps the metadata to a majority that it has lost meanwhile, just as with a partition
that has been rebuilt.
