# 415: the old build refused the export that was its way back

**Found by** an independent test of operations.

**How it showed.** An export that the new program made of an old cluster failed there with "unknown field `id_type`".

**Cause.** Its settings named `id_type` and `fields` even at their defaults.

**Fix.** An export leaves those out unless the collection uses them.

**Tests.** `test_an_old_cluster_takes_back_the_export_that_was_made_before_its_upgrade`.
