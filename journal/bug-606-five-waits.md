# 606: five waits for notaries, where the guarantees said "serves"

**Found by** an independent test of replication and membership.

## Removed

**A restart made a long-dead server count again.** Outages were counted from each boot. So of four servers, a second death stopped writes although the first was over `rebuild_after_s` old, and
a restarted leader of the metadata rebuilt late. In format 8 heartbeats carry the counts, and a server that starts takes over the least (`consensus/src/outages.rs`). A power cut to all still resets them.
Test: `it_serves_after_two_die_long_apart_although_all_others_restarted_in_between`, seen to fail.

**A drain took a notary away early,** so five servers bore two deaths no better than four. A draining notary that nobody can replace now stays until it is removed, or until the others are no quorum without it.
Test: `it_serves_after_two_of_five_die_while_a_third_is_being_drained`, seen to fail.

**An independent test broke both fixes.** Counts were taken over only at the twentieth tick of a boot, which a late network or quick restarts missed. They are now taken whenever they come
(`an_outage_outlasts_restarts_that_come_quickly_or_before_the_network`). And after two deaths the draining notary was to go, though the rest were no quorum, so the committee never shrank and a restart waited. It now stays. Both tests were seen to fail.

## Kept, because going on can lose a saved write

`consensus/src/tests/dilemmas.rs` stages the runs. No partition in them has two bad disks.

**Of three servers, B stops, C's disk then hangs, and B returns.** A had dropped B, and only C can save that it takes B back. Suppose that A and B went on. The power fails, A goes back to before B's return, and B stays away.
A and C then have just the disks that they would have if B had stopped for good and the power had failed. They must serve in that run. To keep B for longer would swap this wait for a wait in that run, which 54b9b63d serves.

**Of four servers, D has long been down, and after a power cut C returns empty.** A's notaries are B and C. In the harmful run, B was cut off and D returned. The partition moved from C to D, and A and D saved writes. Then A went back,
and C, which had no replica by then, was emptied. A, B and C have the same disks in both runs, and only D knows. A drain of D rules the second run out, so `status` urges one.

**C is away while three servers become six, B dies, and C returns.** C's disk names A and B, of which either could notarise alone. In the harmful run C was only cut off. It reached B for a moment in which A did not, they saved a write,
B died, and C went back. The newcomers saved B's position, but that does not tell them what B wrote, or with whom. C could have been spared the wait only if each receipt waited for the notary's own notaries.

The guarantees' table now states these three, and `status` gives the safe remedy before `--without-witness`, with what the operator then vouches for.

**A second reader** accepted the first two arguments, and found [118](bug-118-emptied-drained-witness.md) by pressing the second. The third wait is not shown to be unavoidable: receipts that wait for the notary's notaries would remove it, at a cost.
