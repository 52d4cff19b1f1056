# 5341: a bare mount point vouched for a machine that had gone back

**Found by** random attacks on the fix of [628](bug-628-once-unmounted-witness.md), in virtual time. It has not been shown on real processes.

**How it showed.** Of three servers, C was cut off, and A and B saved a write. A went back with its memory and its clock, and B started on its bare mount point. A woke, was admitted, and forked the log with C.
The guarantees count B as not having returned, and A should have waited.

**Cause.** [104](bug-104-unmounted-volume.md)'s rule took an incarnation for a server's own if the log named it as a notary, or, for a dropped server, if the disk had heard of it. Both can be acquired after going back.
A machine that keeps its clock runs for a moment before it wakes, and logs the new incarnation of a notary in one step. And a waiting disk saves what it hears, so under `require_witness` a second restart did the same for a dropped server.

**Fix.** Votes decide. If a server has all of its votes in this one's groups in one incarnation, only that is its own. A stand-in's word counts for no quorum, even if it has been logged. Votes change only by committed entries, and
a machine that has gone back commits none. The rule only takes words away, so it admits no disk that was refused before.

**Rejected.** Not to log an incarnation until its clock is trusted. That would leave the waiting disk's case, and an old disk from the moment at which a stand-in was logged.

**What is left.** A server with no vote in this one's groups is judged as before. It vouches only at second hand, and so needs a [spare](bug-109-two-old-disks.md) wherever one is silent.

**Cost.** If a server's volume has really been replaced, and the power fails before any group has noticed, it counts as not having returned. That was already so until it had been logged.

**Tests.** `a_server_on_a_bare_mount_point_does_not_vouch_for_it` and `a_dropped_witness_on_a_bare_mount_point_vouches_for_no_machine_that_went_back`. Both lose a write under the former rule, and passed 200 seeds.
