# Bug 116: a revival gave up a partition whose only survivor was damaged

What is left below is within a running cluster. [salvage.md](salvage.md) gets the points out in each case, and the tests that were expected to fail now use that.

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

**Three more ways,** found by an independent test of recoveries.

1. A survivor that would have loaded was given up, if the scrub found its bad block first. That is bug 119.
2. A bad block in the directory's table refused the upserts that were to heal it, since a write first looks its id up. The salvage of a revived replica with no peer now derives
   the block from the records of all partitions, if its server has them (`Directory::derive`). The result is used only if it has the count and the checksum that the directory
   keeps of itself, so a lagging replica or a write under way only puts it off. Each attempt reads all of the collection's records. All 24,000 points of the first case were then exported.
   A sibling: a sealed collection answered nothing, because it read such a table although it would not have trusted it. It no longer reads it.
3. A bad block in a router's last copy kept every server unready, and nothing said why. A server now stops waiting for a collection whose router it cannot get and that nobody
   serves, and `status` names the file. A copy that is put back heals the collection.

Their tests are in `tests/known_issues/test_survivors.py`. The three that pass were seen to fail without the fixes.

**What is left.**

- A directory's bad block stays if the survivor's server lacks another partition, or if a record is bad too. Deriving it across servers needs a new message. In the first case a backup
  and a restore keep every point, as `test_a_survivors_directory_is_mended_though_its_server_lacks_other_partitions` checks before its expected failure.
- A collection with no sound router cannot be read (`test_a_collection_whose_router_is_lost_can_be_exported`, expected to fail).
  One attempt failed. After five failed reads, each server took a stand-in router with a cell for each partition, under which the survivor was to be rescued as lost. In its one run a get
  was answered, but the export failed and nothing was sealed. It seems that the emptied servers copied the replicas and served them under the stand-in, where writes would be misplaced.
  A safe fix needs all servers to agree that the router is lost, and the metadata to record that. It must also wait for an operator, since sealing forfeits the full recovery that a copy of the router gives.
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
