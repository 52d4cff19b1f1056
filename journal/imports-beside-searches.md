# Imports beside searches (bug 515)

**Problem.** While 150,000 rows were imported into a new collection, 25 to 78% of another collection's searches failed, on six servers that shared three cores. That is the documented way to bring in a new model.

**Causes.**
- Every builder borrowed all of its server's spare memory, whatever the import's size. A 7 MiB import took the cache's hits from 100% to none.
- Its threads only had a low priority. That still takes a search's caches, the other half of its core and its container's quota, and a woken search may wait out a slice.

**Memory.** A builder borrows what it has a use for, which follows from its number of cells (`Builder::useful_bytes`), and so does planning. While the server is searched, the loan is also at most half of what the cache leaves,
or an eighth of the spare memory if the cache has it all. Half, because what a borrower has allocated is withheld from the cache a second time.

**CPU.** Each thread pauses after each cell until its CPU time has been paid for (`server/src/import/pace.rs`). The budget is what searches leave below 70% of the search threads, and at least 8%. With no searches there is none.
The import's trials of recall are charged to it too. Planning has no such pauses, since k-means is in other crates, so it gets only as many threads as the budget has cores.

| Option that lost | Why |
|---|---|
| `SCHED_IDLE` | Tried from outside before the cache was spared, and 34 to 61% still failed. It does nothing for a quota, a starved thread may hold the allocator's locks, and other programs on the host could stop an import for good. |
| A chore of the [budget for upkeep](upkeep-budget.md) | Each slice would be booked through the control thread, and that budget starts low even on an idle server. |

**Tests.** `a_small_import_leaves_the_cache_of_another_collection_alone` counts reads on a real server. The loan and the budget have tests of their arithmetic.
