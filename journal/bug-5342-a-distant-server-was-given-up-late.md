# 5342: a dead server that shared no group was given up too late

**Found by** the simulator's check of the guarantees' table, with 20 seeds for each cell where CI runs one. Runs 3001 and 12024 failed.

**How it showed.** Of four servers, one died, and 11.5 s later others restarted. One waited for the dead server, where the table says "serves". In the second run a witness restarted before it had
[embargoed](bug-1601-restarted-witness.md) the dead server, which then waited on its return.

**Cause.** The table's 11 s are 0.8 s to notice a silence, and 10 s of outage. Servers that share no group send a heartbeat only every 0.5 s, so their silence takes 1.6 s to notice.

**Fix.** Those further 0.8 s count as part of the outage (`outages.rs`). The credit stops there, since in a large cluster heartbeats are rarer still, and a server must be kept for 10 s after it really stopped.

**The argument.** Any choice of notaries is safe.

**Cost.** Every limit on such a server's outage is reached up to 0.8 s sooner.

**Test.** `it_serves_after_restarts_11_s_after_a_server_that_shares_no_group_fell_silent`, seen to fail. Both runs now pass, as do the rest of their seeds and eight new seeds for each cell.
