# 419: one unreadable old manifest stopped `restore`, `verify` and `prune`

**Found by** an independent test of the fixes to backups.

**How it showed.** The store answered 403 for the oldest manifest, and all three exited 1.

**Cause.** The fix of 405 read every manifest to learn its cluster.

**Fix.** The listing says that, by [416's](bug-416-damaged-manifest-has-no-owner.md) tags.

**Cost.** Backups of earlier builds have no tag, so theirs are still read. The error names the ways out.

**Tests.** `an_old_manifest_that_cannot_be_read_stops_nothing`.
