# Bugs 5401 and 5404: a receiver with a hung disk stopped its sender's erasure

**Found by** an independent test of the fixes for slow servers.

**Symptom.** Deleted points were still in a healthy server's files after 75 s, with `--erase-within-s 30`. With the other server dead they went in 10 s.
In fcdde5a4 the disk had to hang in the middle of a copy (5401). [Bug 841's fix](bug-841-snapshots-that-keep-failing.md) pins earlier, so any hung follower that fell behind did it (5404).

**Cause.** A receiver renewed its pin on the sender's checkpoint until its fetch ended, and a fetch onto a hung disk never ends.

**Fix.** A server renews no pin while its disk counts as hung, so the pin lapses 10 s later. A limit on a fetch's time without progress was rejected: a sound disk may queue it behind long checkpoints, and a large copy would then begin again.

**Cost.** After a hang of about 15 s, a copy may have to begin again. A disk that hangs only the copy's files, while its log syncs, still keeps the pin.

**Test.** `test_points_are_erased_while_a_hung_follower_wants_a_snapshot` failed without the fix.
