# Bug 2109: a fourth collection never spreads (open)

**Found by** an independent test of growth and read replicas. Beside three tiny collections on eight servers of 128 MiB, one with 2,048 dimensions stayed on three servers. Its upserts were refused at about 34,500 points. Beside one other, all 48,000 were saved.

**Likely cause,** from reading the code. Once other collections have plenty of partitions, `Shape::beside` (`import/src/plan/mod.rs`) gives one for each 100,000 rows, whatever a row's size. Imports use the same shape.

**No fix has been tried.** Count bytes against the servers' room.

**Test,** expected to fail: `test_a_large_collection_spreads_beside_three_tiny_ones`.
