# 110: the founder's first snapshot founded a second cluster

**Found by** an independent test of the admitted limits.

**How it showed.** A volume was snapshotted between `trellis init` and the first start, and came back after a power cut. Its server founded an empty cluster,
said that the collection did not exist, and saved writes there.

**Cause.** The permission to found is a file that is used up, and the snapshot brought it back.

**Fix.** The mark holds what no snapshot restores: the kernel's boot id, the block device's `diskseq`, and the directory's identity (`node/src/founding.rs`).
If any has changed, the server only waits to be taken in, as an empty one does. An expiry would have left recent snapshots dangerous. A mount's id would have
broken `init` in one container and `serve` in the next.

A device that stayed attached could still be overwritten with the snapshot. That takes an unmount, so the mark also holds the inode of the file system's directory in `/sys/fs`,
which containers share.

**What is left.** A file system that has no such directory for its device, or that goes back while mounted, as ZFS can, within one boot. The server then sees just what it saw at its first start.

**Cost.** `trellis init` must be run again if the machine boots, or the volume is mounted again, before the first start.

**Tests.** `a_snapshot_or_a_copy_of_a_marked_disk_founds_nothing_and_is_taken_back`, and on real volumes `test_the_founders_first_snapshot_founds_no_second_cluster`.
