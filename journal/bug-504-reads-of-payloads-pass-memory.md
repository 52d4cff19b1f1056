# Bug 504: reads of payloads took a server to seven times `--memory`

**Found by** an independent test of stress. With payloads of 60 KB, 200 filtered searches took a server of 256 MiB to 1,651 MiB, gets to 896, and one batch of searches among ids to 584.

**Cause.** Payloads were charged after they had arrived, or never. Each disk read that a filter waited for grew a buffer of its own, and a search among ids kept `k` whole payloads.

**Fix.** Every get, scroll and search reads points through `PaidReads`, which charges first and tells the gateway how much it has paid for. Sizes are unknown beforehand, so it pays
for what the collection's payloads have lately taken. If more arrives, the read is given up and made again at its greatest price. A thread gathers at most 32 payloads from disk at once.

**Rejected.** Always charging the greatest price would let only a few gets run at once, however small their payloads. Two charges for one call can wait for each other on a small server, so a call has one.

**Cost.** Reads of large payloads take turns, and the first after a run of small ones is made twice. Neither was measured.

**Test.** `searches_and_gets_pay_for_the_payloads_that_they_read`, in `crates/trellis/tests/processes/hostile/payloads.rs`.
