# Bug 1808: one call of late versioned changes stopped the control thread

**Found by** an independent stress test.

**Symptom.** A call of 350 KB held the control thread for 6 to 7 s, and the server took itself for paused.

**Cause.** Each of 4,500 changes of `a` visited and copied the 2,000 newer stamps beneath it.

**Fix.** A write [only records itself](stamps-as-a-tree.md). With that alone the server stayed responsive, but each change still read all stamps and took a round of the log: 1,898 of 9,000 were saved in 19 s.
So an id's waiting changes are judged on one draft, and logged as one write. All 9,000 are then saved in 4.9 s, and another key's slowest write took 0.28 s.

**Tests.** `the_waiting_versioned_changes_of_an_id_are_logged_together` counts the log's entries.

**Cost.** None measured. Upserts, deletes and changes of deleted points are still judged one by one.
