# A10: jitter on a slow network was taken for packet loss

**How it showed.** Simulator seed 9200367, at 28a1cac. For 30 s after the last fault, `status` kept saying that one server reached
another only by way of a third. Messages took 2 to 10 ms, and one in fifty up to 80 ms. No packet was lost.

**Cause.** A trip that was 75 ms later than the best was a [spike](slow-servers.md), on any network. One late heartbeat shows at both
ends, so two of them began a [detour](bug-A1-partial-faults.md). A detour has twice the hops and so twice the spikes, which prolonged it.

**Fix** (`consensus/src/peer_latency.rs`). The threshold grows by twice the best trip, up to one tick in all. A lost packet still
passes it, since that costs at least a tick and a round trip.

**Tried.** To begin a detour only after a trip that is 150 ms late. That also ended the false alarms, but on a link that really lost
packets 113 of 95,600 written items failed, instead of 38.

**Test.** `no_link_is_gone_round_on_a_network_that_only_jitters`. Without the fix, 5 of its 16 minutes have a detour, of 6 to 15 s.

**Cost.** None on a network whose trips take under a millisecond, where the threshold hardly moves. No format changes. Jitter of
over 100 ms still counts as loss.
