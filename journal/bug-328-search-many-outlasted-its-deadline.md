# 328: `search_many` outlasted its deadline

**Found by** an independent test of the fix of 306, which caused it.

**How it showed.** With `deadline=0.1`, a call took up to 2 s beside one frozen server, and 30 s beside three.

**Cause.** To learn the collection's id, the call first described it, within the client's `timeout`.

**Fix.** Its first batch is one search, whose reply gives the id. The others wait for that.

**Cost.** One search goes alone, in place of the description.

**Test.** `test_many_searches_wait_for_nothing_but_their_own_batches`.
