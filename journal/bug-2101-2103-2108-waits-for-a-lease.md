# Bugs 2101, 2103 and 2108: moves wait for a server that has no lease

**Found by** an independent test of growth and read replicas. With syncs of 0.5 s on one server of six, a first rebalancing (2101) and the drain of another server (2103) had not ended after 75 s. Beside a dead server they took 7 and 4 s.
With one full disk among three, added servers got no replica (2108).

**Cause.** The planner took "holds a lease" for "is there". A server whose disk is slow or full gets no lease, on purpose, but is not down either. So `is_at_rest` and the phase `Preparing` waited for it without end.

**Fix.** [Nothing waits for such a server's lease](ailing-servers.md), and a full disk gives replicas away first. The same mistake kept a rebuild from a slow server,
read replicas from a partition with a slow voter, and a slow server from deleting a log that it had set aside.

**Measured,** once each on a crowded host: the drain took 4 s, and added servers had replicas after 2 s. Vectors were spreading after 15 s, against 11 s beside a dead server.

**Cost.** While a voter is sidelined, its groups' leaders send each server a short message every second. Calls through a server that a generation has left behind may fail until it catches up.

**Tests.** `test_a_new_collection_spreads_beside_a_bad_disk`, `test_a_bad_disk_holds_up_no_other_servers_drain` and `test_an_added_server_relieves_a_full_disk` were expected failures.
They had a bound of 15 s, which a busy host can miss, so they now wait as long as any other test. Without the fix the first failed in three runs of four. It passed once, probably because a busy host made the other disks slow too.
So `crates/sim/src/ailing_servers.rs` has each case in virtual time, and `crates/cluster/tests/metadata/ailing.rs` has the planner's rules.
