# Bug 345: a burst of small async calls made a search late

**Found by** an independent test of the fix of 340, which caused it. Beside 500 upserts of one row, a search with 1 s took 1.5 to 2.1 s.

**Cause.** Each call started three threads, and the event loop waits for a thread to start.

**Fix.** Up to 100 rows are prepared on the loop.

**Cost.** Such a call with the largest payloads holds the loop up while 6 MB are encoded.

**Test.** `test_a_small_async_call_starts_no_thread`, which was written with the fix.
