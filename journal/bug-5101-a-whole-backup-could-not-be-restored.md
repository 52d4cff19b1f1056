# Bug 5101: a whole backup could not be restored

**Found by** an independent test of backups. Twenty deletes each kept a newer change of 62 KB. `verify` called the backup whole, and `restore` ended with "the request is larger than 1 MiB".

**Cause.** The client sent 15 deletes with remains in a call, which assumed a limit of 4 MiB and payloads of 256 KiB. The limit is 1 MiB, and stamps can bring a stored payload to 770 KB.

**Fix.** Calls are cut by their bytes, against the server's own constant, and the build asserts that the largest remains fit one (`client/src/backup.rs`). An export's row groups also count their stamps now.

**Test.** `test_a_backup_restores_deletes_that_keep_large_changes`.
