# 112: a power cut emptied `cluster.json`

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut the file had no bytes, and the local cluster never started again, though its data was whole.

**Cause.** The file was not synced before it took the old one's place.

**Fix.** It is synced, and so is its directory. New keys and certificates had the same fault, and are synced too.

**Cost.** Two syncs when a local cluster changes.

**Test.** `test_a_local_cluster_starts_again_after_a_power_cut`.
