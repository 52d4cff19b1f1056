# Bug 116: a revival gave up a partition whose only survivor was damaged (partly open)

**Found by** reading the rules of revival.

**How it showed.** With one flipped bit in each of the survivor's blobs, the partition was founded again empty.

**Cause.** A replica is loaded whole or not at all, and one that could not be loaded counted as no replica. By reading there were two siblings. A survivor with a bad
block in a segment or its directory's table did load, but could never be copied or exported. And a router whose last copy had a flipped bit could not be read.

**Fix.**

1. A block's CRC locates an error within one byte (`store/src/blob/correct.rs`). The result replaces the file only if it has the blob's 128-bit hash, so it is the
   original. This is tried for routers, and for any damaged replica with no sound peer, revived or not.
2. If worse damage keeps the replica from loading, it is set aside as before, but its readable records become the first checkpoint of the partition that is founded again
   (`node/src/member/replicas/rescue.rs`, `replica/src/rescue.rs`). The graph says which rows are live, and the log's later writes are applied by id. If the graph is
   damaged, each id's latest row counts, unless this partition's directory, or another that lost nothing, shows it deleted. The partition is marked as lost either way.

**What was considered and not built.**

- Putting the rescued state into the revived group. Gets, filters, backups and `status` learn of a loss from the metadata, so they would have called the result whole.
  A replica that still had the old checkpoint could also have diverged.
- Replaying the log on part of a graph. Entries name slots, and which slot an insert takes depends on every slab of its cell.
- Correcting a bit of the log. Its checksum is not linear, so each bit of a batch would have to be tried, and at every torn tail too.

**What was undone.** 308e996d also set aside a survivor that did load, if it needed a bad block. A tester found two regressions, since that happened after `--revive` had lapsed.
One bad block made a collection read-only for good, where upserting its points again would have healed it. And after an empty rescue or a restart, nobody founded the
partition again. So a replica that loads is kept, as before.

**What is left.**

- A survivor that loads, with a bad block that it needs, cannot be copied or exported until those points are upserted again.
- A damaged log is set aside whole, and with it the manifests. The partition waits. No fix for this was built.
- A rescued partition is not searched, and its collection is read-only, even if every record was sound. Exporting and importing rebuilds it.
- With a damaged graph, a deleted point that was not yet erased comes back if its directory's partition was revived too. The export says so.
- The rescue is known only in memory until the partition is founded again. After a restart or a full disk it must be repeated from the `kept-*` files.

**Cost.** Room for a second copy of the replica. No format changed.

**Tests.** On real processes, `test_a_revival_salvages_a_survivor_with_a_bad_bit_in_its_files` and `test_a_revival_rescues_the_sound_records_of_a_survivor_with_bad_blocks`.
Both failed without the fix. In the second, 344 of 2,700 points were lost, where a block holds at most 128.
`a_bad_block_in_any_file_of_an_unloadable_survivor_costs_only_its_own_records`, its two neighbours and the store's tests of correction were written after the fix, and not run without it.
Older scenarios that flipped one bit to make a bad block now flip two bytes (`MemoryDisk::spoil`), or they would no longer reach the repairs that they test.
`test_a_revival_salvages_a_survivor_with_a_bad_bit_in_its_log` and `test_a_survivor_that_loads_with_a_bad_block_can_be_exported_in_part` are expected to fail.
