# 121: two volumes had one identity

**How it showed.** One volume went back to a snapshot, and another server started on a second ext4 volume that had been formatted in the same second as its own.
It passed for a server that had lost its disk, so it was excused as a witness, and a saved point was reported absent. That is [104](bug-104-unmounted-volume.md) again.

**Cause.** A volume was known by its root's inode and time of creation. On ext4 and btrfs the inode is fixed, and the time is in whole seconds. Clones of an image share both.

**Fix.** The identity also hashes the file system's id, where that comes from its UUID, and the name that the kernel shows for the block device: its WWID or serial number, the UUID of
a logical volume or an array, or a loop device's file (`store/src/disk/volume.rs`). Only the name tells clones apart. An identity that changes without need costs a wait, and only if that server is emptied too.

| Source of the UUID | Verdict |
|---|---|
| `statvfs` | Chosen for ext4, btrfs and ZFS. XFS gives its device's number there, which a boot may change, but its root's time has fractions of a second. |
| `FS_IOC_GETFSUUID` | Needs Linux 6.9 and `unsafe`, and a kernel upgrade would change every identity. |
| `/dev/disk/by-uuid` | Containers lack it. |

**What failed.** With the device's name, a snapshot that was restored to a new device became a stand-in too, as every restore in a cloud would. No write was lost, but once the twin had been
taken away, the two sound servers went on waiting for the restored one's original. So the directory has a note of its volume, and a copy of the whole file system goes by that for its first start. An empty clone has no note.

**The upgrade.** Peers keep 16 bits of the identity in each boot's id, and compare them only when a server returns without its disk. So a server with its data needs nothing: its first boot teaches them the new bits.
One that is emptied and upgraded at once sees in the metadata that an older build last ran there, and gives the older identity for that boot.
Carrying both in the boot's id would have left it 24 random bits, and a new field would be in every packet.

**Devices with no name,** such as virtio disks with no serial number, were at first still alike. The first server to use one now gives it a random name, in an extended attribute of its root. That outlasts
emptying the data directory, and a clone of the unused image lacks it. A volume that is already in use gets the empty name, so its identity stays. The device's place on its bus was rejected, since a twin is
attached where the original was, and a boot may move it.

**A root that the server may not change,** as when it runs as its own user, at first left the volume without a name. The name now goes on the highest directory between the root and the data that takes it.
If that is the data directory, and somebody deletes it and does not just empty it, the volume gets a new name. Its server is then a stand-in, so after a power cut a small cluster waits for it where it used to serve. A clone looks just the same.

**What is left.** Two identities agree by chance once in 65,536 times. Nameless clones are alike if their file system has no extended attributes, if it is mounted on `/`, or if both were cloned after their first use or first used by an older build.
Each of those loses a write only if the restored server has lost its marker too. A server on such a clone reads the same bytes, attributes and device as one whose own volume has been emptied, and the guarantees serve that after a power cut.
On `/` a name could go only on a directory that is deleted with the data, or on the system's own, so it would turn that promised case into a wait on most virtual machines. These are [104](bug-104-unmounted-volume.md)'s two runs again.

**Tests.** `test_a_twin_volume_vouches_for_no_old_disk` on real volumes, and `a_volume_that_an_older_build_has_named_is_not_new_after_the_upgrade`.
