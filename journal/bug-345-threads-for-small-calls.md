# Bug 345: a burst of small async calls made a search late

**Found by** an independent test of the fix of 340, which caused it. Beside 500 upserts of one row, a search with 1 s took 1.5 to 2.1 s.

**Cause.** Each call started three threads, and the event loop waits for a thread to start.

**Fix.** Up to 100 rows are prepared on the loop.

**Cost.** Such a call with the largest payloads holds the loop up while 6 MB are encoded.

**Test.** `test_a_small_async_call_starts_no_thread`, which was written with the fix.

## The fix brought 314 back for lazy rows

**Found by** an independent test of the fix. Beside an upsert of 100 rows that took 30 ms each to read, a search with 0.5 s took 3.03 s. A Django query as ids raised an error.

**Cause.** Anything with a length was measured on the loop, and read there if short. That was so for `Client` too, which starts no thread and never had this bug.

**Fix.** `Client` again prepares everything on its caller's thread. `AsyncClient` uses the loop only for the types of Python itself, NumPy, pandas, Polars, Arrow and PyTorch. The slowest search then took 0.02 s.

**Rejected.** Using the loop only for lists and NumPy's arrays, which would bring this bug back for small frames.

**Cost.** An async call starts a thread for a column of any other type, however short.

**Test.** `test_a_few_lazy_rows_are_not_read_on_the_event_loop`, which fails without the fix. Django was not tried again.
