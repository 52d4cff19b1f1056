# 413: a backup failed if one server could not reach the store

**Found by** an independent test of backups.

**How it showed.** S3 answered 503 to one of five servers, and `backup create` failed with no second round.

**Cause.** Any failure to read the backup's mark was reported as a place that is not shared, which is final.

**Fix.** Only a mark that is missing is. After any other failure, the next round goes round that server. Imports have [a fix of their own](bug-413-import-server-lost-while-planning.md).

**Test.** `test_a_backup_outlives_a_server_that_cannot_reach_its_place`.
