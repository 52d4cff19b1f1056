# 628: a server that was once unmounted was taken for a stand-in on its own volume (partly open)

**Found by** the simulator, in one of 3,000 seeds.

**How it showed.** Of three servers under `require_witness`, C once started on a bare mount point, and then had its data again. Later it lost its disk while B restarted. All three were up, but B waited for C, and no group could rebuild C without B.

**Cause.** B had dropped C as a notary, so its log did not say which of C's incarnations mattered. `Probation::is_stand_in` then tries all that the disk has heard of, and the one from the bare mount point had another volume.

**Fix.** The log had to name each server's incarnation as of when this one last took part. Since [1601](bug-1601-restarted-witness.md) it does, in the embargo of a dropped server. If that incarnation also has all of the
server's votes in the waiting one's groups, only its volume matters. No format has changed.

**The argument.** A waiting server neither applies entries nor revises its committee, so both facts date from when it took part. The votes show that a group had built a replica on that volume, which by the guarantees makes
it the server's own. The embargo shows that no other disk was heard running later. So the server is judged as if its passing starts had never happened, and as it would be if it were still a notary.

**Rejected.** The latest incarnation alone may be the stand-in itself, which is [104](bug-104-unmounted-volume.md). So may the embargoed one. The votes alone may be stale, if other groups have rebuilt the server elsewhere.

**What is left.** Before format 10 there is no embargo. Nor is there one if the waiting server did not know the other's position at first hand when it dropped it. All incarnations are then tried, as before.

**Tests.** `consensus/src/tests/dropped_witnesses.rs`. The former expected failure is now its first test. The second attacks the rule with two machines that go back, with their memory or without. It passed 200 seeds, once
[5341](bug-5341-a-stand-in-was-logged-as-a-notary.md) was fixed, which it found.

## At default settings

Seeds 70000632 and 81001326 showed a relative. Of four servers, one ran on a bare mount point. Within 20 ms the others had logged that disk as their notary, and they had begun to rebuild it when the power failed.
It came back on its own volume, and all three others waited for it, though all four were up.

That wait is the one for a server that does not return from a power cut: the bare mount point may hold their latest positions, and it is gone. `trellis end-wait` ends it.
A committee could keep the old incarnation until the new one has a vote, since any choice of notaries is safe. But a server whose volume has really been replaced would then be no notary for those seconds, and
a second fault in them would stop writes instead. We did not take one rare wait for another. Such seeds still fail.

**Considered again:** to let the own volume count while the stand-in is only a learner. Groups promote it one by one, so the waiting server's groups do not show that it has no vote anywhere. Every other server would have to
say so. This wait is therefore not shown to be unavoidable, but no rule was built.
