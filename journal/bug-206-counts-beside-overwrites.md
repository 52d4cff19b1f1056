# Counts were wrong beside overwrites

**Found.** An independent test of the admitted limits: with 60,000 points that matched throughout, about half of filtered counts were wrong, by -16 to +136.

**Cause.** Counts summed the partitions' vectors. An id that is being overwritten has two, and one that moves between two partitions' answers may show none.

**Fix.** A count is a scan in four steps (`server/src/reads/match_scan.rs`). The directories watch their writes while the replicas select their matches. The vertices of
the ids that moved are then read for their ids, and those ids are counted as a set. A collection's description sums the directories' entries, which needs format 8.

**Rejected.** Falling back on reading every point whenever something is provisional makes counts time out under any steady writing. A backup's watch and cut keeps
removed records, but cannot tell that two live vertices are one id without reading all of them.

**A trap.** A lease shows that a replica has all *settled* writes, but a write's first step leaves before its intent settles. So a voter first applies all that it has logged.

**Cost.** A count, a delete by filter, or a page of rare matches waits for two lease renewals, each up to 100 ms. In a cluster of mixed versions they may read every point.

**Test.** `test_counts_and_listings_are_exact_while_points_are_overwritten`.
