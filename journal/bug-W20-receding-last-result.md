# W20: an exact search missed a vector when its last result was overwritten

**How it showed.** `no_search_misses_a_reassigned_vector_though_batons_are_slow_and_clocks_stop` failed after unrelated changes had shifted its runs. A full, exact search
for 100 lacked a vector at distance 48.45, and returned one at 49.25. We first suspected the reassignments and the stopped clocks, and they had no part in it.

**Cause.** The id of that last result had been at 48.26, and was overwritten while the search ran. Of two vectors of one id, the results kept the newer. So the last result *receded*,
after the search had ruled others out for being beyond it. Two spare hits were meant for this, but a vector that is ruled out never becomes one.

**Fix** (`search/src/result_set.rs`). A newer vector that lies beyond the last result no longer replaces the older. So the bound only ever falls. That cannot bring back a vector whose overwrite
was saved before the search began. Each hit was live on a leased replica during the search, and would have been returned anyway if the search had not met the new vector.

| Instead | |
|---|---|
| Rule vectors out by the last spare hit | It fails again with a third overwrite, and every search reads more. |
| Always keep the nearer | We tried that first. It returns the old vector more often than is needed, which a test caught. |
| Mark the reply partial | Overwrites near a query would fail searches that have a right answer. |

**Test.** `an_overwrite_during_a_search_never_makes_its_last_result_recede`.
