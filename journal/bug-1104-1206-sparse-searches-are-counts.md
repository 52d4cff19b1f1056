# Bugs 1104 and 1206: a sparse search needs all that a count needs

**Found by** independent tests of histories and of clients. Beside 350 overwrites a second of points with other terms, 294 of 304 sparse searches missed the default deadline (1104). With 4 of 24 partitions lost,
every one was a 503, where dense searches had hits (1206).

**Cause.** A sparse search used the scan of counts. That needs a voter of every partition, renews its leases three times, waits for every write under way, and then gets each overwritten id. Its hits were then read by gets, which wait too.

**Fix,** from format 10. The scan takes the same steps, but learns of moves from the replicas that store them (`server/src/reads/search_watch.rs`). [reads-from-leaseholders.md](reads-from-leaseholders.md) has the design.
It leaves out and names the partitions that it cannot reach, and a ranking makes do with what it has after four fifths of its time. Hits are read where they were found, so a lost directory does not hide them.

**What failed.** The first version took the reassignments under way from the directories' replicas alone. The test of exactness soon had `N` one too high: a replica can lag, or be asked a moment before another.
Each now also gives the version of the last write that it knows, and any later reassignment counts as under way.

**Cost.** With `idf`, a partial reply's weights come from the partitions that it reached, and one whose counts run out of time has no hits. Each replica keeps up to 256 KiB of reassignments while its collection rebalances.
Until format 10 is finalized, sparse searches are as they were. So are the counts of a Qdrant `corpus` that lists ids.

**Tests.** `test_a_sparse_search_waits_for_no_write_of_other_terms` and `test_a_sparse_search_beside_a_lost_partition_has_the_others_hits` failed first.
`test_sparse_and_listed_searches_are_exact_while_their_points_move` guards what the old scan did right.
