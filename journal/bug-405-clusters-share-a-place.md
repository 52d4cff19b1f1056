# 405: two clusters restored and pruned each other's backups

**Found by** an independent test of backups.

**How it showed.** A live and a staging cluster had one place, and each a collection `photos`. `restore` on the live one gave staging's points, and `prune --keep 2` deleted its only backup.

**Cause.** A manifest names its cluster, but nothing compared that.

**Fix.** `prune` counts each cluster's backups apart. Without `--name`, `verify` reads each cluster's newest, and `restore` takes the target's own, or the only cluster's, or else refuses.

**Cost.** After a restore onto a new cluster, the old cluster's last N backups stay until `prune` is given `--replaced`, and it says so. The commands now read every manifest.

**Rejected.** Refusing a second cluster's `create` would stop backups just after a disaster, when a new cluster has taken over the place.

**Tests.** `each_cluster_keeps_its_own_backups_until_it_is_called_replaced`, `a_cluster_that_shares_its_place_restores_its_own_backup`.
