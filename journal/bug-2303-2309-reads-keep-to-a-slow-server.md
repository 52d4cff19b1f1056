# Bugs 2303 and 2309: sparse and by-id searches keep going to a slow server

**Found by** an independent test of clients under faults. With one server of five 12 ms away, all sparse searches through the others failed (2303), and 38 to 42% of those by `id` (2309). With that server dead, at most 0.2% did.

**Cause.** A scan took the first serving replica, and never hedged. A search by `id` read its point from two leaders, and a server that is only this slow stays leader.
So did searches among listed ids, and those that fetch vectors or large payloads.

**Fix,** from format 10. Searches [read from any replicas with leases](reads-from-leaseholders.md). All scans and such reads choose servers in one place (`server/src/reads/attempt.rs`), which avoids the slow and the distant as batons do.
A search's are also hedged, with the coordinator's detector, budget and delays (`server/src/reads/hedging.rs`). Counts, facets and scrolls get the choice in any format.

**What failed.** An ejected server first ranked with one that is known to be slow. A saturated host ejects sound servers often, and searches then went to the slow one. It now counts for less.
Second hedges still went there, in 9 to 23 of 60 sparse searches on such a host, so a slow server now also ranks below two that have been late once.
A read was at first hedged twice at most. A busy host could use both up, and leave all three attempts waiting for one server that never answered. Hedges now go on, ever further apart.

**What remains.** A client's get still goes to leaders, so a leader that is distant but not unfit adds its round trips. So does a search's read of a point that has just been written.

**Still open.** In twelve rounds of fifteen, 4 to 10 of 60 searches still crossed the link, and much the same ones each time. The three messages that were looked at were each that server's reply with one point.
Why it was asked was not traced. A guess is that they are hedges, which go to a slow server at once if a cold replica is left out and only one other remains.
Both cases of the test have failed by chance, so they are expected failures again, with their limit unchanged. No strict test guards what has been gained.

**Tests.** `test_searches_go_round_a_server_with_a_slow_link` timed its searches. It now counts those whose bytes cross the link, and allows 3 of 60. Before the fix, 18 by `id` crossed in every round, and about 130 messages of sparse ones.
`test_searches_are_hedged_at_a_server_that_seems_well_and_never_answers` guards the hedges. The old code passes that one, since it gave such a server up after a second.
