# Bug 661: a group kept two voters while a move was put off

**Found by** seed 70000457 at 949c0c3d. No write was lost.

**How it showed.** The metadata's voter 1 was down, and its seat was planned for server 3, which gave one zone a majority. Server 1 came back just as voter 0 was found to have an old disk.
For 20 s the group then had two voters, with two learners that had caught up. One of the two voters lost its disk, and the metadata had no majority until an operator would have revived it.

**Cause.** Two waits of 15 s overlapped. A move that gives a zone the majority is put off while the old voter runs, in case the plan changes back. And no learner is promoted while a move can finish in one step.
A change of leader began both again.

**The fix.** While the move is put off, a learner that shares no zone with a voter is promoted at once. That cannot give a zone the majority.

**Not changed.** The planner did not move the metadata's seat back, as it did the partitions'. Why not has not been traced.

**Test.** `a_host_has_time_to_think_again_...` now checks the voters during the wait, and failed first.
