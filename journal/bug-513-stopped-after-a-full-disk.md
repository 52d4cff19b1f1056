# Bug 513: a replica stopped just after its full disk had room again

**Found by** a developer, in fresh seeds of the simulator. Four of the 1,000 from 7200000 broke `Available` at a64b2b10:
7200122, 7200391, 7200513 and 7200872.

**How it showed.** About two seconds after a full disk had room again, a write ended as unknown, a get timed out or a
search was not served in full. The checker reported no loss and no wrong answer.

**Cause.** The fix of [bug 509](bug-509-failing-checkpoints.md) stops a replica whose last checkpoint failed and that has
too much unsaved, unless its disk is full. When the room came back that exception ended, but the next checkpoint still
waited out its pause of three seconds. Until then a healthy replica counted as one that cannot save.

**Fix.** The pause ends when the disk stops being full. Forgetting the failure was rejected without a trial: a disk that
fills at every attempt would then escape the bound of bug 509.

**Test.** `a_checkpoint_that_found_the_disk_full_is_tried_again_as_soon_as_there_is_room`, in the node's scenarios. It was
written after the fix, and fails with the fix taken out. The four seeds pass.

**Cost.** One earlier attempt for each such replica whenever the disk stops being full.

**What is left.** The replica counts as unsavable until that checkpoint ends, which takes longer on a real disk than on a
simulated one.

## What writes waited for
A leader that cannot save was suspected of losing its lease. It keeps it (`a_leader_that_cannot_save_and_has_no_successor_keeps_its_lease`, which passed at once). There were two other waits:

| Wait | Fix |
|---|---|
| A follower stopped taking entries but kept its lease, so a write waited 1.4 to 1.6 s for that to lapse. | It gives the lease back once an entry that it has refused is committed. |
| A leader held upserts back and handed over. Gateways went on holding them for 1.1 s. | A report of congestion ends when another leader is elected. |

In `a_replica_that_cannot_save_holds_up_no_write`, which showed both, the slowest write now takes 0.31 s. After a change of leader, one more window of upserts may reach a partition that is still congested.
