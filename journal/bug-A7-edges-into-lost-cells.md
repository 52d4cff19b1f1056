# A7: some searches of a revived collection stayed partial with every server up

**How it showed.** Simulator seed 9100731, at 663cd5a. After the drill with two lost disks, about one search in seven was partial and
named one or both of two partitions, for as long as the run lasted. Their replicas were all up, tidied, and held leases.

**Cause.** The two had been revived from a replica that was a generation behind, and were sealed there. So they never opened the new
generation's cells, although other partitions had edges into those. A partition counts as searched once a holder has followed an edge
into it, and an edge counted as followed only if its slab was on the holder's server. These slabs were nowhere. The baton went to each
replica in turn, made no progress, and named the partition as out of reach. The metric played no part.

**Fix** (`search/src/walk/start.rs`). An edge counts as followed if the holder has a searchable replica of its cell's partition, whether or
not the slab exists. That was already so for a missing slot on a slab that does exist. Such a replica has every saved vector of its
partition that can still be found, so no other server could do better.

**Test.** `edges_into_cells_that_a_revived_partition_never_had_leave_no_search_partial`, in `search/tests/searches/faults.rs`, fails without
the fix. With it, the seed seals the same two partitions, and no search is partial once the drill's restarts are over.

**Cost.** A holder looks up the partition of each remote candidate that the baton brings. That time was not measured. The lost edges
stay in the graph, so a search may make one needless hand-off for each such partition. No format changes.
