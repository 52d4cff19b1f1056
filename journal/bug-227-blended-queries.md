# Bug 227: a blend of two rows misses its nearest (open)

**Found by** an independent test of recall on ten new data sets, of which eight passed.

**How it showed.** 200,000 vectors lay round up to 20,000 centres, with sizes by Zipf's law. The mean of two rows had recall@1 of 0.86 to 0.92 in full replies, under each metric.
It passed at `k` = 10, and with 0.958 when the collection was grown by upserts. Means of three rows had 0.948 and 0.949 at `k` = 10.

**Cause.** Not traced. Probably the walk settles in the large cluster, and the spot check's sample misses the small one. The test scores the same before the fix of 224.

**Not fixed.** `test_a_blend_of_two_rows_finds_its_nearest_among_clusters_of_uneven_sizes` is expected to fail.
