# Bug 5281: vectors that writes had cut off waited many minutes for an edge (partly open)

**Found by** a tester's `check` at 100M, after half an hour of writes: 384,642 vectors, or 0.36%, "await an edge". Promise 13 says that every vector is reachable.

They were *orphans*: no path within their partition led to them. An edge from another partition, a scan of their cell or the hash of an equal query could still find one, but nothing ensured that.

**Causes.**
- Only a search of the whole partition found orphans. It began once a tenth of the partition had been written, or after 43 minutes at that size.
- Each new leader began that count, and any search, anew. The hold had 1,795 elections, so few searches can have ended.

**Fix.** The leader looks at each vertex that is newly linked, has lost an edge by eviction or relinking, or had one from a vertex that is deleted. If no live vertex within two steps leads to it, it is adopted in that round
(`replica/src/leader/prompt_adoption.rs`). The search remains for groups that lead only to each other, and a replica keeps it between its terms. No format changes.

| 1M vectors on four servers, 30 s into 1,500 inserts and 750 deletes a second; one run each | Orphans, by `check` |
|---|---|
| Before | 1,391 |
| After | 84 |

The 84 were not traced. Some will have been on their way to adoption, and the rest wait for the search. So beside writes the promise still has that small gap. A check at rest found none.

**What failed.** In a ring of exact copies, the edge to a vertex comes from far round the ring. So all copies seemed cut off, and their adoptions took one's edges out of the clump. Copies are now left to the search.

Exact prevention would need a count of each vertex's incoming edges, which is a byte a vector and a new effect for the commands that add edges. It would not see groups either.

**Cost.** A leader reads a few lists of edges for each suspect, within a tenth of a core.

**Tests.** `replica/tests/write_path/orphans.rs`. The one for a group is expected to fail.
