# Bugs 3061 and 3062: a stuck write holds up reads of other ids

**Open. Found by** an independent test of points with several vectors. fcdde5a4 has neither: they came with [the one end of a write](bug-1006-1101-1102-3004-a-write-with-two-ends.md).

**Symptoms.** A second graph's partition loses its majority just after the first graph has admitted a write. Until the majority is back, or the partition is given up:
- 3061: filtered scrolls and writes by filter fail with a 504, even if neither the old point nor the new one matches. The advice, to raise the deadline or declare the fields, does not help.
  The guarantees say that such a write delays only its own id.
- 3062: a sparse search, or one by the first vector that returns vectors, fails with a 504 if that id is among its hits. Promise 9 asks for a partial reply with the other hits.

No answer is wrong.

**Causes.**
- 3061: a scan for keys reports every unsynced id, whatever the filter (`moves` in `server/src/reads/replica_scan.rs`), and its caller waits for a get of each. The head no longer has the old payload to put the filter to.
- 3062: such hits are read by a get, which now waits for the siblings, and a late read fails the whole search (`fetch_next` in `server/src/query/fetch.rs`).

**Tests.** Both of `test_stuck_writes.py`.
