# Bug 3226: a collection that a revival made read-only could not be backed up

**Found by** an independent test of the fixes of restores and exports. Every partition had a leader and exports worked, but each backup failed with "an insert waits for a partition that does not answer".

**Cause.** Since [bug 1306](bug-1306-backup-lacks-grave-and-write.md)'s fix, a backup waits for the inserts that have begun. Those that were under way when the disks were lost never end.

**Fix.** `Operation::Inserts` lists none in a sealed partition.

**Test.** `test_a_collection_that_became_read_only_during_inserts_can_be_backed_up`, which fails without the fix.
