# An exact search was partial with every server up

**Found.** The simulator's seed 4501987.

**Cause.** It listed cells that were only being prepared, which other holders did not know.

**Fix.** It leaves those empty cells out.

**Cost.** Not measured.

**Test.** `an_exact_search_passes_over_a_cell_that_is_only_being_prepared`.

## A sibling

The scan of a query's [far side](bug-227-blended-queries.md) listed such cells too, so an ordinary search named a partition that did not serve yet. Seeds 11 and 20010000 showed it.
It leaves them out as well.
