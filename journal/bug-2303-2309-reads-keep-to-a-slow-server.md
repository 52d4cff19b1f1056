# Bugs 2303 and 2309: sparse and by-id searches keep going to a slow server (open)

**Found by** an independent test of clients under faults. With one server of five 12 ms away, all sparse searches through the others failed (2303), and 38 to 42% of those by `id` (2309). With that server dead, at most 0.2% did.

**Likely cause,** from reading the code. A scan takes the first serving replica, and never hedges (`server/src/reads/match_scan.rs`). A search by `id` reads its point from two leaders (`server/src/query/fetch.rs`), and a server that is only this slow stays leader.

**No fix has been tried.** Rank replicas by distance, [as batons do](bug-221-distant-server.md), and let any holder of a lease give the point.

**Test,** expected to fail: `test_searches_go_round_a_server_with_a_slow_link`.
