# Bug 4041: a short burst of searches left the measured recall a wide margin for good

**Found by** CI. `every_server_shows_the_recall_...` sends 200 searches, saves each query, and waits for a margin under 0.03. It gave up after 90 s.

**Cause.** A server kept a sample of 64 searches between two batches of trials, however few had been checked so far. A burst that fell within two or three batches was mostly dropped, and the rest had uneven weights.
That margin was honest, but nothing narrowed it until more searches came, although the server was idle. The test's 200 rounds took about 0.9 s in that run.
On a build from before the faster writes, 200 searches in 0.4, 0.9 and 4.6 s left margins of 0.027, 0.035 and 0.015.

**Fix.** The sample holds the 200 searches that a measured recall wants, within the same bound on its memory. A server takes as many of them as the measure still lacks, at random, and at least a batch.
It tries them a batch at a time, within the usual budget. Once 200 have been checked, it takes one batch as before.

Always trying all 200 would have made the last of them three batches stale, which is minutes in a large collection.

**Test.** `a_first_burst_of_searches_is_checked_whole_however_fast_it_comes`, which failed without the fix. The test that found it is unchanged.

**Cost.** A sample has up to 200 queries in memory, not 64. After a start, a server may spend three more batches on its first sample.
