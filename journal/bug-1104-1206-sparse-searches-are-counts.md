# Bugs 1104 and 1206: a sparse search needs all that a count needs (open)

**Found by** independent tests of histories and of clients. Beside 350 overwrites a second of points with other terms, 294 of 304 sparse searches missed the default deadline (1104). With 4 of 24 partitions lost,
every one was a 503, where dense searches had hits (1206).

**Likely cause,** from reading the code. A sparse search uses the scan of counts (`server/src/reads/match_scan.rs`). That needs every partition, waits for every write under way, and then gets each overwritten id.

**No fix has been tried.** Scan the partitions in reach and name the rest. Follow forwarding pointers as a dense search does, instead of waiting.

**Tests,** expected to fail: `test_a_sparse_search_waits_for_no_write_of_other_terms` and `test_a_sparse_search_beside_a_lost_partition_has_the_others_hits`.
