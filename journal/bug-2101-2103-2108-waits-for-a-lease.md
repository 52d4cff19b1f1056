# Bugs 2101, 2103 and 2108: moves wait for a server that has no lease (open)

**Found by** an independent test of growth and read replicas. With syncs of 0.5 s on one server of six, a first rebalancing (2101) and the drain of another server (2103) had not ended after 75 s. Beside a dead server they took 7 and 4 s.
With one full disk among three, added servers got no replica (2108).

**Likely cause,** from reading the code. The planner takes "holds a lease" for "is there" (`node/src/member/context.rs`). A server whose disk is slow or full gets no lease, on purpose, but is not down either.
So `is_at_rest` (`cluster/src/moves.rs`) and the phase `Preparing` (`node/src/member/growth`) wait for it without end.

**No fix has been tried.** Treat such a server as down, wait only for each partition's majority, and move a full server's replicas first.

**Tests,** expected to fail: `test_a_new_collection_spreads_beside_a_bad_disk`, `test_a_bad_disk_holds_up_no_other_servers_drain` and `test_an_added_server_relieves_a_full_disk`.
