# Bugs 3061 and 3062: a stuck write held up reads of other ids

**Found by** an independent test of points with several vectors. fcdde5a4 has neither: they came with [the one end of a write](bug-1006-1101-1102-3004-a-write-with-two-ends.md).

**Symptoms.** A second graph's partition lost its majority just after the first graph had admitted a write. Until the majority was back:
- 3061: filtered scrolls and writes by filter failed with a 504, even if neither the old point nor the new one matched.
- 3062: a sparse search, or one by the first vector that returns vectors, failed with a 504 if that id was among its hits.

**Cause.** These reads used gets, which wait for the siblings. They had to: the head no longer had the old point, so it could not tell whether a sibling might still return that as a match.

**Fix.** With [doubted copies](bug-902-searches-of-different-graphs.md) no sibling returns a point that the head has replaced, so whatever the head has may be acted on at once.
Searches, counts, facets and writes by filter now peek. A scroll tests its points by a peek, and gets only those that it returns. Scans no longer report unsynced ids.
Besides, an overwrite or a delete that meets such a fault is now refused, since the sibling cannot mark its copy. Only a fault between the marks and the sync strands one.

**Cost.** A filtered scroll that lists every id, in a collection with several dense vectors, reads each match twice.

**Tests.** Both of `test_stuck_writes.py`, which fail without the fix. They now strand an insert, since their overwrite is refused. `a_write_that_a_sibling_cannot_doubt_is_refused_and_holds_up_no_read`.
