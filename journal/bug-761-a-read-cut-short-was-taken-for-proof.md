# Bug 761: a read that the deadline cut short was taken for proof

**A wrong answer (promise 3).** A partial reply held the new vector of an overwrite that had not
taken effect, and later complete replies held the old one.

**Cause.** A search resolves a pending hit by reading the record in the old vertex's slot. If the
record does not turn up, the next visit concludes that the slot was reused. But a reranking that runs
out of time ends with its reads undone, and the search could still make that next visit.

**Fix.** When reading is cut short, the pending hits that waited for a read are given up
(`provisional::give_up_unread`). The reply is partial already.

**Test.** `paused_machines::a_search_that_is_paused_with_its_coordinator_too_late_to_start_over_is_partial`
showed it once scripted runs had the servers' real beats. It fails without the fix and passes with
it, unchanged. It meets the case by its timing.

`a_read_of_the_old_vector_that_is_cut_short_does_not_prove_that_it_has_gone` aims at it. It withholds that one read, and begins
the resolution later and later. Without the fix, the search that is 41 ms late returns the new vector. Its first form passed
without the fix too: only a costly search gives a read up before its deadline, so the test needs a wide beam.
