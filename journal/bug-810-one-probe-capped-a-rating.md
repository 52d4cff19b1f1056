# Bug 810: a stall during a probe capped the rated load

**Symptom.** `trellis bench rated` once gave [4,309 searches a second](runs-of-f9f734c1.md) for a build that held about 30,000. Probes had failed at 36,000, 18,000, 9,000 and 4,500 on a disturbed host.

**Cause.** A failed probe bounded every later rate. It was repeated only if its median was under 3 ms, and at once, so within the same stall. A healthy cluster's median near its limit is now 4 ms, so the repeat had also stopped happening where it mattered.

**Change.** One rule replaces the repeat. Probing ends only under a rate that has failed twice. If the second try passes, the next rate that had failed is tried again too, and so on upwards. A calm rating takes one more probe. Holds are still never repeated, so no rate passes more easily than before.

Forgetting all failures after one was overturned would be simpler, but costs five more probes each time, and near the limit [p99 is erratic](where-the-time-goes-on-one-host.md#after-a-restart).
A stall that lasts through all the probing still gives a low rating, so a rating is only as good as the host's pauses beside it.

**Test.** `a_stall_that_fails_some_probes_in_a_row_does_not_cap_the_rate`.
