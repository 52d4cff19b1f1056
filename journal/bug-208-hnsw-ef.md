# Qdrant's hnsw_ef lost recall

**Found.** An independent review got under 0.7 with 128, and 1.00 without.

**Cause.** It fixed the beam, which turns the fallback off.

**Fix.** It is ignored.

**Cost.** It tunes nothing.

**Test.** `test_qdrants_hnsw_ef_loses_no_recall`.
