# Bug 116: a revival gave up a partition whose only survivor was damaged (open for a damaged log)

**Found by** reading the rules of revival.

**How it showed.** With one flipped bit in each of the survivor's blobs, the partition was founded again empty.

**Cause.** A replica is loaded whole or not at all, and one that could not be loaded counted as no replica. By reading there were two siblings. A survivor with a bad
block in a segment or its directory's table did load, but could never be copied or exported. And a router whose last copy had a flipped bit could not be read.

**Fix.**

1. A block's CRC locates an error within one byte (`store/src/blob/correct.rs`). The result replaces the file only if it has the blob's 128-bit hash, so it is the
   original. This is tried for routers, and for any damaged replica with no sound peer, revived or not.
2. After worse damage the replica is set aside as before, but its readable records become the first checkpoint of the partition that is founded again
   (`node/src/member/replicas/rescue.rs`, `replica/src/rescue.rs`). The graph says which rows are live, and the log's later writes are applied by id. If the graph is
   damaged, each id's latest row counts, unless this partition's directory, or another that lost nothing, shows it deleted. The partition is marked as lost either way.

**What was considered and not built.**

- Putting the rescued state into the revived group. Gets, filters, backups and `status` learn of a loss from the metadata, so they would have called the result whole.
  A replica that still had the old checkpoint could also have diverged.
- Replaying the log on part of a graph. Entries name slots, and which slot an insert takes depends on every slab of its cell.
- Correcting a bit of the log. Its checksum is not linear, so each bit of a batch would have to be tried, and at every torn tail too.

**What is left.**

- A damaged log is set aside whole, and with it the manifests. The partition waits. No fix for this was built.
- A rescued partition is not searched, and its collection is read-only, even if every record was sound. Exporting and importing rebuilds it.
- With a damaged graph, a deleted point that was not yet erased comes back if its directory's partition was revived too. The export says so.
- The rescue is known only in memory until the partition is founded again. After a restart or a full disk it must be repeated from the `kept-*` files.

**Cost.** Room for a second copy of the replica. A survivor that loads, with a bad block that it needs, now makes its collection read-only after four failed
refetches. It used to go on serving its other records as the only replica. No format changed.

**Tests.** On real processes, `test_a_revival_salvages_a_survivor_with_a_bad_bit_in_its_files` and `test_a_revival_rescues_the_sound_records_of_a_survivor_with_bad_blocks`.
Both failed without the fix. In the second, 344 of 2,700 points were lost, where a block holds at most 128.
`a_bad_block_in_any_file_of_the_last_replica_costs_only_its_own_records`, its two neighbours and the store's tests of correction were written after the fix, and not run without it.
Older scenarios that flipped one bit to make a bad block now flip two bytes (`MemoryDisk::spoil`), or they would no longer reach the repairs that they test.
`test_a_revival_salvages_a_survivor_with_a_bad_bit_in_its_log` is expected to fail.
