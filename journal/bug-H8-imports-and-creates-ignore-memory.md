# H8: imports and creates ignored `--memory`

**How it showed.** A file that was too large left every server over its memory for good. A file of 90% equal rows took one server to
884 MiB of 256. 500 empty collections of 4,096 dimensions took 616 MiB. Hundreds of such creates at once, sent to all of five servers, could take each to 280 MiB
even though each server checked its own. And linking 50,000 random unit vectors of 4,096 dimensions took one of three servers to 308 MiB.

**Cause.** Nothing compared a new collection with the memory that was left. A builder held a whole cell several times over, and equal
rows all share one cell. And an empty collection's router takes 256 bytes a dimension on every server, which nothing counted.
A server cannot see the creates that others have under way, so all gave the same room away. Linking held the codes of all of one cell's
candidates, and among evenly spread long vectors those are most of the collection.

**Fix.** These use the `Room` of [H4](bug-H4-placement-ignores-memory.md).
- An import is checked three times: by its count of rows, by each partition's share of the sample, and by each partition's real size
  before any server loads it. The last two also set the memory aside in the metadata (`Expect`), so that other imports and rebuilds see it.
- Sealing keeps one point for all rows with the same code, and assembling works a slab at a time. That file now peaks at 163 MiB.
- A create is refused if any live server lacks the memory. About 128 of those fit in 256 MiB.
- A server has creates under way only for its even share of a 32nd of the smallest server's memory, or else one. The rest wait, and are
  checked again in their turn. So the room is exceeded by at most that 32nd, or by one collection (1.3 MiB at most) for each server. That comes
  out of what a server keeps back. Of 900 creates at once at five servers, 131 are made, and take 187 MiB.
  At most 256 wait, and they do not count against the limit on other changes of the metadata.
- A builder may have as little as 16 MiB and one thread, where it took at least 64 MiB and two.
- A builder also held a slab's rows and points whole, 32 KB a row at 4,096 dimensions, just when the replicas were being loaded. It now reads
  them in pieces that fit what the replicas will leave, and routes a batch of rows in pieces too. The graph is the same.
- Sealing must hold a cell's different rows. If those would not fit, the import is refused.
- Linking prunes a cell in pieces if its candidates' codes exceed a fifth of the builder's memory. The graph is the same. The import of
  50,000 now peaks at 196 MiB, while it plans.

**Tests.** `a_cell_is_refused_if_its_different_rows_do_not_fit_however_many_equal_ones_do`,
`building_long_vectors_keeps_within_the_smallest_memory`, `a_cell_that_is_assembled_in_pieces_is_the_same_as_one_that_is_held_whole`,
`an_import_that_would_not_fit_is_refused_and_leaves_its_name_free`, `a_cell_of_equal_rows_is_imported_without_being_held_whole`,
`linking_holds_few_codes_at_once_however_many_candidates_a_cell_has`, `creates_that_reach_all_servers_at_once_take_little_more_than_there_is_room_for`,
`cells_that_are_pruned_in_pieces_give_the_same_graph`, `a_create_that_waits_for_all_of_its_time_is_never_made`,
`waiting_creates_outlast_the_loss_of_a_leader_and_fail_without_a_majority`, `waiting_creates_are_limited_and_leave_room_for_other_changes`
and `a_collection_that_does_not_fit_is_refused_until_another_is_dropped`.

**Cost.** Format 4: one command and one field of the metadata. Before the upgrade is finalized an import is checked, but sets nothing aside.
An import makes one more change of the metadata for each partition, writes and reads again the rows of a cell that it cannot hold, and is slower on a
server with little memory to spare. None of that was measured.
The pieces of a cell fetch many of the same codes. Linking those 50,000 took 365 s instead of 128 s, though in a less optimized build and on a busy
host, where the stages before it took 1.5 to 2 times as long too. Importing 160,000 rows of 1,024 dimensions into three servers of 256 MiB takes
6 to 8% more processor time, and reads up to half as much again (one run each of two files, on a busy host). Many creates at once take longer on small servers, and one that has
waited for all of its time fails as `overloaded`.
