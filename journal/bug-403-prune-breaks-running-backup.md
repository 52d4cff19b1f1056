# 403: `prune` broke a running backup, which still reported success

**Found by** an independent test of backups, and a review of the code's assumptions.

**How it showed.** `create` and `prune` both exited 0, and `verify` then found a file missing. It took either a slow listing while two backups began, or a store whose clock was 11 minutes behind.

**Cause.** `prune` chose the backups to delete from a listing made *after* it had looked for running ones, so it could delete one that a later backup was building on. It also compared a mark's time with its own clock.
And a backup that had been taken for dead never learnt of it, since renewing its mark wrote the mark anew.

**Fix.** `backup/src/claim.rs` and `prune.rs` now keep an agreement in which each side writes before it reads.

- Only backups and objects that were listed before the marks can be deleted. Whatever is listed afterwards is kept.
- A backup has a claim, which is written once and never renewed. `prune` revokes it by deleting it.
- A backup writes its manifest as a draft, checks its claim, writes the manifest, and checks again. `prune` reads drafts after revoking, and keeps what they need until a newer backup has finished.
- Clocks only choose between refusing and revoking. The time comes from a file that `prune` writes, and a mark that looks old is also watched for two renewals.
- A claim has a random token, so two backups that choose one name see each other and choose again. They used to share a manifest.

**Rejected.**

| Option | Why not |
|---|---|
| A catalogue, changed by conditional writes | Older servers would ignore it, so it needs a format, and does nothing during an upgrade. Not every store has conditional writes or hard links. |
| Write the manifest, check the claim, and withdraw the manifest | Servers may not delete manifests. A third backup could build on it meanwhile, and a prune could have kept it as the only one. |
| `prune` finishes a revoked backup from its draft | After a prune has crashed, the next cannot tell whether the draft came before the revocation. |

**Cost.** About ten more small requests and one more listing of the objects for each backup, and a mark every 5 s instead of every 60. A prune that finds an interrupted backup waits 10 s. No format changes.

**What is left.** A backup that an older server coordinates has no claim, so only the store's clock protects it, and an older `prune` is as it was. A backup that is paused for ten minutes just before its last write,
while a newer one finishes and a prune runs, fails but is listed. `verify` and `restore` refuse it if it has lost files.

**Tests.** `every_listed_backup_is_whole_wherever_a_backup_and_a_prune_are_paused` tries every pair of pauses, one call to the store at a time. Also `a_backup_that_renews_its_mark_is_running_whatever_the_clocks_say`
and `backups_that_begin_together_behind_the_last_one_get_different_names`.
