# Bug 2109: a fourth collection never spreads

**Found by** an independent test of growth and read replicas. Beside three tiny collections on eight servers of 128 MiB, one with 2,048 dimensions stayed on three servers. Its upserts were refused at about 34,500 points. Beside one other, all 48,000 were saved.

**Cause.** Once other collections had plenty of partitions, `Shape::beside` (`import/src/plan/mod.rs`) gave one for each 100,000 rows, whatever a row's size. Imports use the same shape.

**Fix.** A collection is also worth a partition for each thirty-second of a server that it takes, in memory or on disk. That is of the median server, so that one odd disk decides nothing.
In a cluster of over three, a collection that takes a quarter of a server spreads without waiting for 10,000 writes.

**Cost.** Such collections have more Raft groups, though never more than they would have alone. An import does not know its payloads' size, so a later generation may add partitions.

**Tests.** `test_a_large_collection_spreads_beside_three_tiny_ones` was an expected failure. `among_many_partitions_a_collection_of_few_large_rows_spreads_by_its_bytes` has the rule.
