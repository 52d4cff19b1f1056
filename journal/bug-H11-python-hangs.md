# H11: the blocking Python client hung

**How it showed.** A call that raced with `close()` never ended. A `progress` callback that used the client hung that call, every later
one, and the process's exit.

**Cause.** A call checked that the loop's thread was alive, and then handed itself to a loop that could stop in between. Callbacks ran on
the loop's thread, where a blocking call waits for the loop. So did generators of ids.

**Fix.** A caller that finds the client stopping withdraws its call, unless the loop has begun it (`blocking.py`). Calls that have begun are
cancelled. Both raise `RuntimeError`. Callbacks and iterators run on the caller's thread. Any other use of the client from its own thread raises.

**Tests.** `test_calls_that_race_with_close_all_end` and `test_a_callback_and_a_generator_of_ids_may_use_the_client`.

## Cost
A slow callback no longer holds the upload back, so it may be told of progress late. Speed was not measured.
