# Bug 433: one server's empty mount point failed every backup

**Found by** following a lead about backups. With another directory on one of three servers, `backup create` exited 1.

**Cause.** [413](bug-413-one-server-cannot-reach-the-store.md) left a missing mark final, as the sign of a place that is not shared.

**Fix.** Such a server is gone round, as is one with no `--backups`. But the called server may be the odd one. With three servers it has every partition, so going round the others
would put a "successful" backup on its own disk. So nothing is copied unless most of the servers that answered have found the mark. Otherwise the client asks another server.

**Cost.** A round waits for every server's first answer, up to 15 s, where it ended at the first failure. A place that nobody shares is refused after three servers have tried.

**Test.** `test_a_backup_goes_to_the_place_that_most_servers_share_or_fails`, which fails without the fix.
