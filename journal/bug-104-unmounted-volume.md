# 104: a server whose volume failed to mount vouched for an old disk

**Found by** an independent test of the admitted limits.

**How it showed.** Three servers lost power while one was behind. One volume came back from a snapshot, and another failed to mount. All 50 saved points
were gone. Once its volume was mounted, the intact server deleted its replica.

**Cause.** A server on a bare mount point looked like one that had lost its disk. Its peers do not wait for a lost disk, since it will never answer. And a
server deleted a replica on any member's word.

**Fix.** A discarded replica is kept until its group has shown that it has its writes (`node/src/member/keeper.rs`). That alone left the wrong answers, and
an outage. So a waiting server now takes a disk for lost only on evidence: its server answers without it from the very volume that held it. Any other server that lacks its
disk, or has an old one, is a *stand-in*, and counts as silent (`Probation::is_stand_in`). That ends when it holds a lease, which shows that a majority has rebuilt it.

A volume is known by the inode and the time of creation of what is mounted, and by the data directory's path. Sixteen bits of that go into each boot's id, which every
witness already saves. So the rule needs no format, and nothing on the stand-in's own disk.

**What failed.** At first the metadata recorded each server's mount point, and an empty server that found nothing mounted there abstained. An independent test showed the bug
again in three ways. A container's bind mount is a mount point either way. An old directory under the mount point is not empty. And format 7 has no such field.

**What cannot be had.** Of three servers, C falls silent, and A's volume is as it was at that moment. In one run the power failed then, and B's directory has been deleted.
In the other, A and B saved writes, A went back, and B's directory has been moved aside on its volume. All three start with the same bytes. The first is one lost disk and a
power cut, which the guarantees serve. The second is two bad disks in one partition. To distrust every empty server would stop both, so we serve, and B's replica is kept if it returns.

A [marker](marker.md) on A's host now tells the two apart, unless it goes back too.

**Cost.** If three servers lose power and one volume is replaced, the others need `--without-witness`, as they do if that server stays away. Larger clusters have enough other notaries.
The rule covers a server from its first boot in this build, since 54b9b63d named no volume.

**Tests.** `a_server_on_another_volume_vouches_for_no_old_disk`, `a_server_whose_volume_is_not_mounted_vouches_for_no_old_disk` and the others in `kept_replicas.rs`. On real volumes,
`test_an_old_directory_under_a_mount_point_vouches_for_no_old_disk` and `test_a_bind_mount_of_a_bare_mount_point_vouches_for_no_old_disk`, which are the two that were seen to fail.

**A second reader checked** what cannot be had, and it holds. It also covers a snapshot of A from any time after C fell silent, since that is a dead server, a power cut and one lost disk.

**A further cost,** found by an independent test of upgrades. 54b9b63d names no volume, so a server that goes back to it with an empty or old disk counts as a stand-in, and after a power cut two sound servers of three wait.
To trust it would let this bug back in. The newer build ends the wait, and `status` says so (`a_stand_in_whose_build_names_no_volume_is_told_to_upgrade`).
