# 412: a backup waited for good for a silent server

**Found by** an independent test of backups.

**How it showed.** One of five servers was frozen while copying. `backup create` was still waiting after 100 s.

**Cause.** The coordinator drops its channel once the call has begun, so the connection counted as idle, and was never pinged.

**Fix.** It is pinged while idle too. The same fault now ended in a whole backup after 19 s. Imports have [a fix of their own](bug-412-import-waits-for-hung-disk.md).

**Test.** `test_a_backup_does_not_wait_for_a_server_that_falls_silent_while_it_copies`.
