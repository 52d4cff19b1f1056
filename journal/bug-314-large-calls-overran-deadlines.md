# Bug 314: clients overran deadlines beside large calls

**Found by** independent tests of both clients. A Python search with 0.5 s took 2.5 to 3.7 s beside an upsert of a million points. A Rust batch of 100,000 searches with 50 ms took 0.64 to 0.88 s.

**Cause.** Python checked, encoded and sorted a whole write on its event loop. Rust routed and queued searches whose time had passed, and counted them against their servers.

**Fix.** Python prepares columns off the loop: on the caller's thread in `Client`, and on a worker in `AsyncClient`. A write's `timeout` starts after that. Rust fails an expired search at once.

**Rejected.** A worker for `Client` too: Python starts no work in a pool once it has begun to exit.

**What is left.** One call into a library that holds Python's lock, such as the conversion of a huge list to an array, still stops every thread. Failing 100,000 searches took 0.41 to 0.50 s on a busy host in a development build, of which 0.16 s was the caller's.

**Tests.** `a_batch_sends_none_of_the_searches_whose_turn_comes_after_their_deadline` and `test_a_python_search_is_answered_while_a_write_is_prepared`. The latter was written after the fix.
It replaces a test that timed searches beside three million rows, which passed with the fix, but depended on the host.
