# 416: a damaged manifest was taken for another cluster's

**Found by** an independent test of the fixes to backups.

**How it showed.** With one bit of the live cluster's only manifest flipped, `verify` exited 0, and `restore` gave staging's points. `prune` would have deleted it as one of staging's.

**Cause.** Only the manifest said whose a backup is, and the fix of 405 guessed when it could not be read.

**Fix.** An empty file's name now says so too. Where that is missing and the manifest is unreadable, nothing is guessed. Refusing on any unreadable manifest was rejected, since that is 419.

Reading the same code showed that a revoked backup, paused just before its manifest, could be listed after `prune` had deleted its files. `prune` now leaves an empty tombstone when it deletes such a draft.

**Cost.** One more small write for each backup. Tombstones stay.

**Tests.** `a_damaged_manifest_is_never_taken_for_another_clusters`, `a_backup_that_was_overtaken_and_pruned_while_paused_is_never_listed`. `a_backup_that_holds_its_claim_does_not_finish_without_all_of_its_files` restores a check that the fix of 403 had made idle.
