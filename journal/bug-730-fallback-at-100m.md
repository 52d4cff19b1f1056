# Bug 730: at 100M, 0.15% of ordinary searches were partial at any rate

**Symptom.** [No load could be rated](where-the-time-goes-on-one-host.md), since at most 0.1% may be partial. No full reply was wrong.

**Cause, by inference.** The 0.3% of searches that resemble the blends were sent to the fallback, which often cannot finish there. [what-the-margin-buys.md](what-the-margin-buys.md#the-fallback-at-100m) has the evidence and the change.

**Test.** `blends_that_miss_a_result_now_and_then_call_for_no_fallback_and_a_few_that_miss_all_do`. [At 100M](second-hold-at-100m.md), under 0.01% are now partial. Searches for one result keep the old rule.
