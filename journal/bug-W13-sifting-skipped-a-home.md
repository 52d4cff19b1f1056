# W13: a sifting skipped the new home when another cell was lost

**How it showed.** Simulator seed 9200540, at 28a1cac. While cells were changing and several partitions had no majority, a shadow
search was partial, but did not name the lost partition of its new home.

**Cause.** A search that [sifts](bug-W2-large-coordinates.md) leaves the new home until last, because a vector may move there meanwhile. If any
other cell was out of reach, the home's turn never came. So a lost home was not named, and a sound one was not searched: the partial
reply could lack a saved vector that was exactly the query. A sifting that found a perfect hit also ended without naming a lost home.

**Fix** (`search/src/route.rs`). Once the cells that are left have been named as missing, the new home no longer waits for them. And a sifting
names each lost home that it has not searched, as any search does.

**Tests.** `a_sifting_goes_on_to_the_new_home_when_another_cell_is_out_of_reach` and `a_sifting_names_a_new_home_that_is_out_of_reach`.

**Cost.** One more visit, for a search that is partial anyway. No format changes.
