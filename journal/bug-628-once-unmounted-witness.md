# 628: a server that was once unmounted is taken for a stand-in on its own volume (open)

**Found by** the simulator, in one of 3,000 seeds.

**How it showed.** Of three servers under `require_witness`, C once started on a bare mount point, and then had its data again. Later it lost its disk while B restarted. All three were up, but B waited for C, and no group could rebuild C without B.

**Cause.** B had dropped C as a notary, so its log did not say which of C's incarnations mattered. `Probation::is_stand_in` then tries all that the disk has heard of, and the one from the bare mount point had another volume.

**Why it is open.** No code was tried. Taking only the latest incarnation is unsafe: a disk goes on hearing of others while it waits, so that may be the stand-in itself, which is [104](bug-104-unmounted-volume.md).
The log would have to name each server's incarnation as of when this one last took part.

**Tests.** `known_issue_628_*`. Its neighbour passes, and differs only in the volume of the passing start.

## At default settings

Seeds 70000632 and 81001326 showed a relative. Of four servers, one ran on a bare mount point. Within 20 ms the others had logged that disk as their notary, and they had begun to rebuild it when the power failed.
It came back on its own volume, and all three others waited for it, though all four were up.

That wait is the one for a server that does not return from a power cut: the bare mount point may hold their latest positions, and it is gone. `trellis end-wait` ends it.
A committee could keep the old incarnation until the new one has a vote, since any choice of notaries is safe. But a server whose volume has really been replaced would then be no notary for those seconds, and
a second fault in them would stop writes instead. We did not take one rare wait for another. Such seeds still fail.
