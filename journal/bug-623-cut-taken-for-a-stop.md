# 623: a cut of a few seconds was taken for a stop

**Found by** an independent test of the core, on real processes.

**How it showed.** One of three servers was cut off for 5 s, a second died, and the network healed. The two that were left saved nothing. The guarantees allow that only after a cut of 10 s.

**Cause.** A notary that hangs up is dropped after 0.2 s, and a silent one after 10 s. But a connection that this server's own time-out had ended counted as a hang-up. The tests in virtual time have no such time-outs.

**Fix.** Only an end of file, a reset or a refusal counts (`PeerLink::survives`). A firewall that rejects packets still looks like a stop.

**Cost.** If one of three machines falls silent and another crashes within 11 s, that one waits, as the documents always said. The bug had shortened this time to a few seconds.

**Test.** `peers::tests::only_the_other_end_hangs_up`. It was written with the fix, since there was nothing to observe before.
