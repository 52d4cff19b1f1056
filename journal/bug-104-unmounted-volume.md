# 104: a server whose volume failed to mount vouched for an old disk

**Found by** an independent test of the admitted limits.

**How it showed.** Three servers lost power while one was behind. One volume came back from a snapshot, and another failed to mount. All 50 saved points
were gone. Once its volume was mounted, the intact server deleted its replica.

**Cause.** A server on a bare mount point looked like one that had lost its disk. Its peers do not wait for a lost disk, since it will never answer. And a
server deleted a replica on any member's word.

**Fix.** A discarded replica is kept until its group has shown that it has its writes (`node/src/member/keeper.rs`). That alone left the wrong answers, and
an outage. So the metadata now records each server's mount point, in format 8. An empty server that finds nothing mounted there vouches for
nobody (`node/src/location.rs`), and `status` says so. It is rebuilt as before if the others have a majority without it.

**What we did not do.** To distrust every empty server would leave three servers down after any power cut that cost one disk. So a volume that is mounted
but empty, beside a rolled-back one, is still two bad disks in one partition. The intact replica is then kept when it returns.

**Cost.** If three servers lose power and one volume is lost for good, its server needs a new volume there, or `--moved`.

**Tests.** `a_server_whose_volume_is_not_mounted_vouches_for_no_old_disk`, and the others in `kept_replicas.rs`.

**Still open.** An independent test of the fix showed the bug again in a bind mount, over an old directory, and in format 7. The replica is kept, but the answers are old.
