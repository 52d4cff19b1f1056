# 655: a volume that was mounted again was taken for a stand-in

**Found by** the simulator, in seed 50001447 at ef03d063. No write was lost and no answer was wrong, but no partition served again.

**How it showed.** A drain had left three servers. One started on its bare mount point, and 0.3 s later all lost power. It then started on its own volume, and the other two waited for it for good.

**Cause.** They had logged the empty directory as their notary within 13 ms. After the power cut, the real volume was therefore "another volume", and [counted as silent](bug-104-unmounted-volume.md) until a group had rebuilt it. None could without them.
The simulator keeps this fault from clusters that begin with three servers, which is why it was rare.

**A wrong guess.** That the waits for a spare witness, or after pauses, were to blame. Of three servers, a restart needs both others without either rule.

**Fix.** The guarantees say that a server on another volume has not returned until it has been rebuilt, so until then it cannot displace its own volume either. A disk is no stand-in if the waiting server's groups have that
server's votes in that incarnation and no other (`Jury::votes_only_as`). For this to lose a write, the waiting disk must be from before any of its groups had rebuilt the stand-in. One from a moment earlier names the real volume as its notary, and always counted it.

**Option that lost:** not to log a stand-in as a notary. Rebuilding it needs notaries, so several new volumes at once could have stopped that.

**What is left.** If the stand-in has become a voter, it may be alone in having a write, and the others rightly wait for it. `status` says so. The simulator can still meet that after a drain, and has no operator who would end the wait.
`a_bare_mount_point_that_had_replicas_may_be_alone_in_knowing` stages the harmless and the harmful run, among three servers and four.

**Test.** `a_volume_that_is_mounted_again_vouches_unless_its_stand_in_has_been_rebuilt` has both cases. The first fails without the fix.
