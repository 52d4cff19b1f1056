# H23: a drain never ended beside a long-dead server

**How it showed.** One of five servers had been dead for long, and its replicas had been rebuilt. The drain of a live server then moved everything, and never ended.
No data was lost.

**Cause.** A live server gives up its vote on the metadata only while every other voter serves (`remove_drained`, in `cluster/src/moves.rs`). The dead one
[was still a voter](bug-H24-dead-server-keeps-its-vote.md), since there was no other server to give its vote to.

**Fix.** That of H24: a server that has been down for `rebuild_after_s` loses its vote, if three voters stay (`cluster/src/voters.rs`).

**Tests.** `a_live_server_is_drained_beside_one_that_is_long_dead` on whole nodes. For the planner alone,
`the_votes_come_to_rest_on_live_servers_whichever_two_die_and_whichever_is_drained` for every way to put five or six servers in three zones.

**Cost.** That of H24, and no format changes. Until `rebuild_after_s` has passed the dead server still counts, so the drain of a live voter may wait that long for it.
