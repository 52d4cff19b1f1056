# A12: a search that had hits gave an error after waiting for a slow disk

**How it showed.** After a revival in the simulator, with no fault active and reads of up to 20 ms, a search ended in "the deadline passed before the search began".

**Cause.** It was a shadow search, which reads every record near the query. Its first holder read 185 in two batches, which took 38 of its 54 ms. The second
holder's read took 17 ms more. The coordinator had heard of no hits, because only a [costly](bug-W3-deadline.md) search reported them at a hand-off. A shadow
search never counts as costly, and nor does a client's cheap search that has merely waited.

**Fix** (`search/src/budget.rs`). A search that has used 45% of its deadline reports its hits at a hand-off too, and so gets a partial reply.
A first holder that is too late still gives an error, and so does a later one if the search was not yet late when it was handed on.

**Test.** `a_cheap_search_that_has_waited_for_a_disk_replies_with_the_earlier_holders_hits`.

**The simulator was wrong too.** It gave shadow searches a client's deadline, where a server gives them 2 s, and required a full reply. On its slowest disks three batches
of reads can take longer than that. A shadow search that must succeed is now allowed ten disk delays. That changes only the runs with those disks, where it is 160 ms.
Clients' searches have the same deadline as before, and the checks are the same.
A review agreed: eight batches of reads of up to 20 ms can take those 160 ms with no fault, so the old test asked for what no server promises.

**Cost.** One more message for each hand-off of a late search, from format 4 on. No format changes.
