# W17: searches missed a group in the newest slabs of an oversized cell

**How it showed.** Heavy-tailed rows make one huge cell at their centre. After an import of 100,000 of them, 12,000 tight rows were upserted there.
Queries from that group got full replies with a recall of 0.56 to 0.79, on a healthy cluster. With 300,000 and 5,000 it was 0.82 to 0.90.

**Cause.** The scan of a cell that must be scanned stopped after 16,384 live vertices. The other slabs were left to the stopping rule, which knows
them by eight samples at most, and takes the walk's good results as a sign that little is missing. But slabs fill in order, so the last may hold
what the first do not.

**Fix** (`search/src/walk/start.rs`, `search_later_slabs`). Those slabs are now only put off. The walk searches them before it asks the stopping rule,
in slices like any other work, and a reply that had no time for them is partial. This holds wherever a cell must be scanned, and under every metric.

The limit was there for [equal vectors](bug-W3-deadline.md), which share one cell however many they are. If a later slab is full of equal vectors
that cannot improve the results, only its other vertices are scored. Their fingerprints tell them apart. A slab with over 512 others is scanned.

A linking search and a search with a fixed `beam` keep the limit. Neither promises a recall.

**Tests** (`search/tests/searches/later_groups.rs`). Each fails without the fix, the first two with a recall of 0.

- `a_group_in_the_last_slab_of_an_oversized_cell_is_found`, under all three metrics and for a `k` of 1, 10 and 100.
- `a_group_among_equal_vectors_is_found_without_scanning_them_all`, which also counts the codes scanned.
- `a_search_with_no_time_for_all_of_an_oversized_cell_is_partial`.

The two cases above now have a recall of 0.997 to 1.0.

**Cost.** None for a search whose scanned cells hold up to 16,384 vectors. Otherwise it scans the whole cell: 32,424 codes in the first case, where it
had scanned up to 25,559, and 22,320 for 20,480 in the second. A walk that has done more work also finds it cheap to scan the rest of a small
collection. In a cell of millions of different vectors, a search may now be partial at the default deadline. Among 980,000 equal vectors a search
still scans about 17,000 codes, and compares the fingerprints of the rest.
