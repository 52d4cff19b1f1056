# Filtered searches missed far matches while a new collection spread

**Found.** An independent test of searches got recall 0.29 to 0.53, in full replies, for as long as a new collection of 30,000 vectors was rebalancing. The filter's matches lay far from the queries.

**Cause.** A scan of matches sets its horizon by the centroids of the cells that hold its best vertices. Those were in the one former cell, whose centroid is near every query. So the scan ended before the new cells
to which most matches had moved. The fix of [204](bug-204-filters-and-new-topics.md) had dealt only with new cells that drew the horizon in for former ones.

**Fix.** Cells of the two generations that cover the same ground are *kin* (`routing/src/lineage.rs`). While cells are changing, a cell counts as being as far as the farthest of its kin, under either router.
That replaces the rule by which each router heeded only its own cells. No format changes. The reproduction now gets 0.998.

**Not chosen.** Looking up the new home of each best vertex needs its vector, which later holders lack. Having no horizon while cells change would score every match of a large collection.

**Cost.** Scans go further while cells change. On each server, the first scan in each phase makes one lookup for every changed centroid, and other scans wait for it. Neither was measured.

**Test.** `spreading::far_matches_are_found_while_a_new_collection_spreads`: 0.43 before. Its first form passed without the fix: a tenth of the rows matched, so searches of the one former cell walked instead.
The test of merging cells beside it passed before too.
