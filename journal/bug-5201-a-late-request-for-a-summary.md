# Bug 5201: a late request for a summary held up writes

**Found by** the simulator's [seed 90001097](long-runs-of-seeds.md#at-2d7b3099), and traced by an independent tester. It had been taken for a case of [630](bug-630-writes-stall-after-grace.md).

**How it showed.** Under `dot`, a batch missed its 400 ms, 2.9 s after noise had ended.

**Cause.** A request for a lease arrived seconds late, as one can by way of a relay. The leader granted it, and named it in every notice of a change. The holder dropped those as overtaken, and sent no receipt.
So a write waited until the holder asked again, or for the whole lease if it no longer needed one.

**Fix.** A holder takes such a notice for a revocation, unless it has a later version: it gives up a lease on another list, asks again, and sends the receipt.
At first it did so for older versions too, and a repeated notice then cost it a good lease. To have the leader keep the later request would not do, since it may have forgotten that one.

**Test.** `a_request_that_comes_very_late_makes_no_write_wait_for_the_lease_that_it_renews`. The write took 240 ms, where 90 are usual.
