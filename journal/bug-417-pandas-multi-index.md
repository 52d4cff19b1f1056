# 417: only the first range of a MultiIndex was read

**Found by** an independent test of the fixes to backups.

**How it showed.** With ids in a second evenly spaced level, every vector got another id.

**Cause.** The fix of 404 took the first range that pandas had noted.

**Fix.** Every range is a column.

**Tests.** `test_every_range_of_a_multi_index_is_a_column`.
