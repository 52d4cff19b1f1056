# 705: data outlived `prune`, and a terminated import

**Found by** an independent test of backups, and a review of the code's assumptions.

| How it showed | Cause | Fix |
|---|---|---|
| A pack that a killed server had half written stayed for good, with deleted points in it. | `object_store` hides its unfinished files from listings. | `backup/src/directory.rs` lists them, and `prune` deletes them. |
| A power cut 2 s after `prune` brought the pruned backup back. | It syncs no removal. | Folders are synced after manifests are removed, and again after objects are. |
| SIGTERM left an import's downloads from S3. An export's draft had the same flaw. | Only SIGINT was caught. | Both are. |

SIGHUP is not caught, because that would undo `nohup`.

**Cost.** One sync for each folder that `prune` changes.

**Tests.** `an_unfinished_backup_is_refused_and_is_pruned_only_once_it_has_fallen_silent`, which now leaves half-written files too, and `test_a_terminated_import_removes_its_downloads`.
The power cut was repeated on XFS on a loop device, but has no test in the repository, since it needs root.
