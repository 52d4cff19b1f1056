# A8: a collection that had emptied kept too many cells

**How it showed.** `cells_merge_as_a_collection_empties_though_a_server_dies_and_is_replaced_meanwhile` failed 3 times in 34 on a crowded
host. It deletes 10,800 of 12,000 rows, and expects fewer than 32 of the 64 cells to be left. With a pause of 1.5 s before the last 300
deletes, 38 were left in both of two runs, and in both of two at e9ff9b4.

**Cause.** A plan may be made after 10,000 writes, and the leader hears of them once a second. If it heard between the 10,000th delete and
the last, it planned for rows that were about to go. The next plan needed 10,000 more writes. Slow deletes make that likelier.

**Fix.** A collection that has more cells than its rows call for is not planned while it is losing rows fast: a thirty-second of them
within the last 3 s (`node/src/member/growth/mod.rs`). Only a new low counts, so the wait ends even if writes never pause. With the same
pause, 31 cells are left.

Deletes that come after a longer pause are a run of their own, and bring a plan only if there are enough of them, as any writes do.

**Test.** `cells_merge_once_a_collection_has_emptied_though_its_last_deletes_are_too_few_for_a_plan`, in virtual time, leaves 30 of 48
cells without the fix and 15 with it. The test of processes is unchanged.

**Cost.** Such a collection is planned 3 s after it stops shrinking fast, and not in a new leader's first 3 s. Its splits wait too. No
format changed.
