# H3: full memory was a deadlock

**How it showed.** With a constant count at 70% of `--memory`, overwrites from another region ended with every upsert refused.
Deleting 95% of a full server's vectors did not help. While one partition was lost, tombstones piled up in all the others.

**Cause.** A free slot kept its memory until its whole cell was free. Only a change of cells emptied cells, and its reassignments were
refused for lack of memory. And a round of reclaiming waited for every partition, for ever.

**Fix.** Not counting free slots would have been wrong, since they did take memory. So they now give it back.
- The command `Pack` erases a slab's free slots. The slab then keeps rows only for the others, and a table from slot to row. No address
  changes. A leader packs a slab once a quarter of it is free, or 1% while one of the partition's servers is full.
- While a server is full, its partitions begin a round a second after the last, and all partitions sweep at full speed.
- A reassignment is accepted by a full server that also holds the partition which the vector is leaving.
- A replica's first unsaved record no longer takes the memory of 64, which no delete gave back.
- The command `Excuse` lets a round go on without a partition that has been unable to commit for 30 s. The slots that it misses are
  kept as one bit each, and are added to its next `Condemn`s once it answers. `check` waits for that.

Until it has swept, such a partition's edges to those slots are revoked, which narrows [W12](bug-W12-edges-after-a-long-outage.md).
It then loses any good edge that it has made to a reused slot meanwhile, and links again as after any sweep.

**Tests.** `deleting_makes_room_on_a_server_whose_memory_is_full`, `a_change_of_cells_ends_even_though_memory_is_full`,
`slots_level_off_while_a_partition_is_lost_and_no_edge_dangles_after_it_returns`, and
`a_packed_slab_takes_memory_only_for_its_vertices_and_scores_them_as_before`. The graph's property test also packs.
One script that first showed the bug imported 63 MiB into servers of 64 MiB, which [H8](bug-H8-imports-and-creates-ignore-memory.md)'s fix
refuses. The estimate is not too pessimistic. Each of the three servers holds all 112,000 rows, and an idle one takes 22 to 26 MiB beside them. With
e9ff9b4, which admits the import, they peaked at 108 to 267 MiB and came to rest at 104 to 109, of which 85 to 90 were not the program's pages. The script
passed before that fix, and a copy that restarts the servers with less memory after the import passes since.

**Cost.** Format 4: two commands, a field of a partition's state, and a kind of entry in the graph's journal. Nothing is packed or excused
before the upgrade is finalized. Reading a row costs a branch, and in a packed slab one more lookup. Scanning a packed slab first copies
its rows. None of this was measured. An erased slot still takes 6 bytes of memory, and its full size in a checkpoint.

**On real processes.** Five servers of 128 MiB held 30,000 vectors. Two were killed, which lost 5 of the 20 partitions, and 63,000
overwrites and deletes were saved in the next 210 s. Tombstones reached 13,000 at 30 s, and then stayed under 700. From 60 s on, each
disk stayed at 70 to 72 MiB, and no process ever took over 88 MiB. All five then restarted within 65 MiB, `check` found nothing wrong, and
every id read back as saved. [H1](bug-H1-pinned-log.md) has a run of 20 minutes.

**What a review tried.** `saved_writes_survive_and_no_edge_dangles_after_long_outages_of_partitions` loses partitions four times over, the
next before the last have caught up, while messages are lost and slabs are packed and refilled. It passed with 73 seeds. On real processes,
two of five servers were down for 70 s under writes and searches: after an import, just as a collection spread, with 4,096 dimensions, with
their disks emptied and `--revive`, and in a half-upgraded cluster. Every id read back as saved, and `check` found nothing wrong.
