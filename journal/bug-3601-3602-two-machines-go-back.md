# 3601, 3602: two machines that go back together can lose a write (open)

**Found by** random attacks on the fix of [1605](bug-1604-1605-absent-notaries.md), in virtual time. fcdde5a4 has both. Neither has been shown on real processes.

**3601.** Two machines that share no partition both go back to snapshots with their memory and their clocks. To each, every other clock has jumped but the second machine's. One peer whose clock has not jumped
counts as proof that a server has not gone back, so neither wakes. Their markers do not help, since no process restarts.

A fix that was not tried: a peer whose own clock jumps takes a new boot id. So a jump within one boot, beyond what round trips and drift allow, shows that it is the observer that has gone back.
That would miss peers that have restarted meanwhile, and would make two machines that are paused together with their clocks ask their witnesses.

**3602.** Of four servers, one has been cut off for over 10 s, so each of the others has two notaries, of which either is a quorum. It returns, and reaches only two of them, P and W. It saves a write with P, whose position
only W saves. Then it dies, and the volumes of P and W both go back. The spare that P asks for does not exist. It takes the loss of P's marker too.

To ask both notaries for every such write would stop writes at the next death, and to wait for the dropped server would stop every restart. The guarantees' table promises both.

**Tests.** `known_issue_3601_*` and `known_issue_3602_*`.
