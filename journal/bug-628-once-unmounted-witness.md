# 628: a server that was once unmounted is taken for a stand-in on its own volume (open)

**Found by** the simulator, in one of 3,000 seeds.

**How it showed.** Of three servers under `require_witness`, C once started on a bare mount point, and then had its data again. Later it lost its disk while B restarted. All three were up, but B waited for C, and no group could rebuild C without B.

**Cause.** B had dropped C as a notary, so its log did not say which of C's incarnations mattered. `Probation::is_stand_in` then tries all that the disk has heard of, and the one from the bare mount point had another volume.

**Why it is open.** No code was tried. Taking only the latest incarnation is unsafe: a disk goes on hearing of others while it waits, so that may be the stand-in itself, which is [104](bug-104-unmounted-volume.md).
The log would have to name each server's incarnation as of when this one last took part.

**Tests.** `known_issue_628_*`. Its neighbour passes, and differs only in the volume of the passing start.
