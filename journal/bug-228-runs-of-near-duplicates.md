# Bug 228: an unlike query misses the nearest run of near-duplicates (open)

**Found by** an independent test of recall on ten new data sets, of which eight passed.

**How it showed.** 200,000 vectors were runs of 150 that drift slowly, as a video's frames do. Random and sparse queries had recall@10 of 0.90 to 0.93 in full replies, from 256 dimensions on.
Most misses had none of the ten. Queries like the data had 1.0, and `k` = 100 had 0.98.

**Cause.** Not traced. Probably one or two wrong runs fill the beam. The test scores the same before the fix of 224.

**Not fixed.** `test_a_sparse_query_finds_its_nearest_among_runs_of_near_duplicates` is expected to fail.
