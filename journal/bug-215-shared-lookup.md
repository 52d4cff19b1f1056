# One search's short deadline failed the rest of its batch

**Found.** An independent test of the clients: in 83 of 3,000 batches, searches that had 10 s timed out at once.

**Cause.** The searches of a batch share one lookup of the collection. It had the first search's time, or on a stream the least.

**Fix.** It has the longest, and each search stops waiting at its own deadline.

**Cost.** Two small allocations for each unary search.

**Test.** `test_a_short_deadline_fails_no_other_search_of_its_batch`.
