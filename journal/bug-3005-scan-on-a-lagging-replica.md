# Bug 3005: a scan on a lagging replica left out live points

**Found by** an independent test of the core, with one server of three paused for 5 s beside deletes and inserts.

**Symptom.** Calls that reached the server as it woke succeeded with 150 of 1,000 points: a count, a facet, an ordered scroll and a full sparse search.

**Cause.** The scan began to watch its directories before the replica had caught up. Old deletes were replayed into the watch, so their slots were left out as moved, although other points had them by then.

**Fix.** A scan catches up before it watches.

**Test.** `test_a_server_that_wakes_counts_the_points_in_slots_that_were_used_again`.

**Cost.** One more renewal of leases in each scan.
