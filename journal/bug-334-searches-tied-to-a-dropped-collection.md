# Bug 334: `search_many` was tied to a dropped collection

**Found by** an independent test of the clients. The fix of 328 caused it. Through a server that had slept through a drop and a create, the call raised `not_found` in 12 of 12 rounds.

**Cause.** That server answered the first search as partial and empty, and named the dropped collection. The rest were sent to that id.

**Fix.** As in 329, only a reply that reached a partition ties the call: one that is full, or has a hit.

**Cost.** Until then its batches go one at a time.

**Test.** `test_a_search_that_reached_nothing_ties_the_others_to_no_collection`.
