# H8: imports and creates ignored `--memory`

**How it showed.** A file that was too large left every server over its memory for good. A file of 90% equal rows took one server to
884 MiB of 256. 500 empty collections of 4,096 dimensions took 616 MiB.

**Cause.** Nothing compared a new collection with the memory that was left. A builder held a whole cell several times over, and equal
rows all share one cell. And an empty collection's router takes 256 bytes a dimension on every server, which nothing counted.

**Fix.** These use the `Room` of [H4](bug-H4-placement-ignores-memory.md).
- An import is checked three times: by its count of rows, by each partition's share of the sample, and by each partition's real size
  before any server loads it. The last two also set the memory aside in the metadata (`Expect`), so that other imports and rebuilds see it.
- Sealing keeps one point for all rows with the same code, and assembling works a slab at a time. That file now peaks at 163 MiB.
- A create is refused if any live server lacks the memory. Of the 500, 176 are created, and take 237 MiB of 256.
- A builder may have as little as 16 MiB and one thread, where it took at least 64 MiB and two.
- A builder also held a slab's rows and points whole, 32 KB a row at 4,096 dimensions, just when the replicas were being loaded. It now reads
  them in pieces that fit what the replicas will leave, and routes a batch of rows in pieces too. The graph is the same.
- Sealing must hold a cell's different rows. If those would not fit, the import is refused.

**What is left.** Linking holds the codes of all of one cell's candidates, which nothing checks. Creates that arrive at different servers at the same
moment do not see each other.

**Tests.** `a_cell_is_refused_if_its_different_rows_do_not_fit_however_many_equal_ones_do`,
`building_long_vectors_keeps_within_the_smallest_memory`, `a_cell_that_is_assembled_in_pieces_is_the_same_as_one_that_is_held_whole`,
`an_import_that_would_not_fit_is_refused_and_leaves_its_name_free`, `a_cell_of_equal_rows_is_imported_without_being_held_whole`
and `a_collection_that_does_not_fit_is_refused_until_another_is_dropped`.

**Cost.** Format 4: one command and one field of the metadata. Before the upgrade is finalized an import is checked, but sets nothing aside.
An import makes one more change of the metadata for each partition, writes and reads again the rows of a cell that it cannot hold, and is slower on a
server with little memory to spare. None of that was measured.
