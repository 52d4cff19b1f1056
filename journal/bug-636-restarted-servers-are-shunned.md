# 636: a server that has just restarted is taken for too slow (open)

**Found by** `upgrade::the_recorded_build_is_upgraded_under_load_after_a_roll_back_half_way`, once, on a host whose cores were all busy. The same programs then passed it 12 times of 12.

**How it showed.** One search was partial, with no hits, while one server of four was being restarted. It was marked so, and no answer was wrong.
Seven of that run's eight restarted servers, of this build and of 5b5237a6 alike, were excluded from leases within 0.7 s of starting, for up to 8.5 s.
One was excluded again a second after the next server had stopped, which left some partitions with one replica in use.

**Cause.** Not known. Two leads, from reading:
- The exclusions lasted 4 or 8 s, which are the penalties for a peer that keeps spiking. `Peers` does not count a restart as a pause, but it does time the first trips of a new boot.
  If a heartbeat waits for the connection, its echo looks like a spike, and `PeerLatency` keeps its history across boots.
- The second exclusion came when one of the two other replicas had already been told to stop, but still counted towards a steady majority.

**A wrong guess.** That the silence of the restart earns the penalty for a pause. That needs both heartbeats to be of one boot.

**Tests.** The upgrade test is unchanged. There is no directed test.
