# 401: an import that filled the disks succeeded, on one copy

**Found by** an independent test of imports and backups.

**How it showed.** With 100 MiB free on each of three servers, an import exited 0 while 9 of its 12 partitions had one replica and no leader. Replacing one disk then lost 20,141 of 80,000 rows. A restore did the same.

**Cause.** Before publishing, an import waits for every live server to serve the collection, but not for one whose disk is full. If all were full, it waited for nobody. If two of three were, it waited half an hour.

**Fix.** At least one server must serve it. That takes a leader in every partition, and a replica has no vote until it has its rows, so a majority has them. If full disks leave a partition no majority with room, the import fails,
names the servers, and is removed.

**Cost.** None for an import that fits. One that does not fails only once it is built, after a wait of 5 s and as long again as writing its partitions took. The wait is for the space of temporary files, which comes back gradually.

**Rejected.** An estimate before the build cannot replace this, since payloads' sizes are unknown until they are sent, and other writes use the disks meanwhile.

**Test.** `test_an_import_that_cannot_be_replicated_fails_and_leaves_nothing`, on three small file systems.
