# Bug 1306: a backup had neither a delete nor the write that replaced it

**Found by** an independent test of the operator's tools.

**How it showed.** Deleted ids were upserted again during backups. In 9 of 12, some came back from a restore with no point and no grave, so an older upsert was saved.

**Cause.** Graves were copied after the cut. `Intend` removes an id's grave before its record exists.

**Fix.** A backup has a step between watching and cutting, in which each server copies its graves, and waits for the inserts that had begun by then (`server/src/backup/graves.rs`).
Copying them before the watch is not enough. An insert that began earlier may end after the cut, and so may an id that is deleted and inserted again while other partitions are not yet watched.

**Cost.** One more exchange with each server, and one more wait for a lease. Servers of format 9's release do not take the step, so their partitions keep the gap until they are upgraded.

**Test.** `test_a_backup_has_an_ids_delete_or_the_write_that_replaced_it`, which fails without the fix.
