# L13: three replicas that were damaged in different blobs could not be repaired

**How it showed.** It was found by reading. In a scenario with different bad blocks on all three servers, every replica stayed
damaged for good, although each record was still readable on some server. Their checkpoints failed too, whenever one had to merge a bad file.

**Cause.** Repair worked on whole files. It needed a peer with the same blob, or a peer with no damage at all. Replicas checkpoint
at different times, so they share few blobs.

**Fix.** A damaged replica that has no sound peer *salvages* (`replica/src/salvage.rs`). It lists the live records and the ranges of
ids that its bad blocks held, and asks its peers for just those. It keeps the answers in RAM, as it does new writes, and then
takes a checkpoint that rewrites the bad files. Its graph is saved afresh from RAM. Once one replica is sound, the others can take
its checkpoint as before. The rewritten directory is compared with the checksum that every replica keeps of it.

**What cannot be repaired.** A record that is unreadable on all three is gone. And a replica that restarts with a bad block in
its graph or its protocol state cannot be loaded. Only the graph says which rows of its segments are live and at which addresses,
so such a replica cannot help its peers, and needs a sound one. Nothing is erased in either case, and `status` reports the damage.
Both need damage to all three disks, where the promise is to survive one.

**Test.** `three_replicas_with_different_bad_blocks_repair_each_other_under_writes`.

**Cost.** Two new messages in format 4. A salvage reads the replica's files once more for each attempt, and holds up to 20 MiB of
answers until its checkpoint. It costs nothing while any replica of the partition is sound.
