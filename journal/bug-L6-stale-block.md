# L6: a stale block passed its checksum

**How it showed.** One block of one server's directory table was replaced by the same block of the table before it, as a lost
write leaves it when the file system reuses space. The leader then looked up old addresses: 170 saved deletes were returned by
searches, and the replicas that applied those deletes crashed at every start.

**Cause.** A block's checksum is seeded with its blob's salt, and the salt was a hash of the blob's first 256 KiB. Successive
tables, layers and segments often begin alike, so their blocks passed for each other's. The hash in a blob's name would have
shown it, but only a copy between servers was compared with that.

**Fix.**
- A blob that is longer than 256 KiB gets a salt of its own, from the identity and the name of its temporary file. A shorter
  one's salt already covers all of it. So a stale block fails the very read that fetches it, and the usual repair follows.
- A long blob that an older build wrote is recognised by its salt, which follows from its first 256 KiB. It is compared with its
  hash, whole, whenever it is loaded, and so before anything is answered from it. If it also has a block that fails its
  checksum, the hash says nothing. It is then loaded, since it may be the only copy, and repaired when a read or the scrub meets that block.
- The scrub, and the inspection before a repair, compare every blob with its hash.

**Tests.** `a_block_of_an_earlier_blob_that_began_alike_fails_its_checksum`,
`a_stale_block_that_an_older_build_left_is_found_before_the_blob_is_used` and
`a_block_that_passes_its_checksum_is_found_by_the_hash_in_every_pass`. Half of the simulator's damage to blobs is now a lost
write (`MemoryDisk::lose_write`).

**Cost.** No format changed: the salt is part of a blob's id, and older builds accept any.
- Loading a replica reads 256 KiB more for each long blob. While a long blob of an older build remains, each start reads all of it.
  For segments that is about 410 bytes for each vector of 96 floats, which a start did not read before. That was not timed by itself.
- Two replicas that write the same long blob no longer give it the same name, so a repair takes a peer's checkpoint where it might
  have refetched one blob. An import's blobs are written once and copied, so they are still the same everywhere.

Measured for [all the fixes together](runs-to-d7f54cc.md#the-cost-of-the-fixes), not for this one alone: searches a second with warm caches, and the time of an import, are
unchanged. A start of all ten servers takes 2.4 to 2.8 s where it took 2.0 to 2.4, after a clean stop. Searches that read from disk were not timed.
