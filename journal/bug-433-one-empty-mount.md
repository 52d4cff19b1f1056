# Bug 433: one server's empty mount point failed every backup

**Found by** following a lead about backups. With another directory on one of three servers, `backup create` exited 1.

**Cause.** [413](bug-413-one-server-cannot-reach-the-store.md) left a missing mark final, as the sign of a place that is not shared.

**Fix.** Such a server is gone round, as is one with no `--backups`. But the called server may be the odd one. With three servers it has every partition, so going round the others
would put a "successful" backup on its own disk. So nothing is copied unless most of the servers that answered have found the mark. Otherwise the client asks another server.

**Cost.** A round waits for every server's first answer, up to 15 s, where it ended at the first failure. A place that nobody shares is refused after three servers have tried.

**Test.** `test_a_backup_goes_to_the_place_that_most_servers_share_or_fails`, which fails without the fix.

**The fix first asked only servers with a share,** as an independent test of it found. With one partition that could be the called server alone, whose empty mount then got the backup.
Now every server is asked to watch no partitions, until most agree, so one that is silent delays nothing. One whose answer is no longer needed may log that its caller left.
The test is `test_a_backup_of_one_partition_does_not_go_to_the_called_servers_empty_mount`, with each server as the odd one.
