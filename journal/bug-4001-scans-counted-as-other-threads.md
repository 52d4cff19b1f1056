# Bug 4001: the scans of trials were counted as other threads' work

**Found** by a developer who followed a lead from a long hold at 100M. There the threads that measure recall showed 0.01 of a core, of a budget of 0.4, so trials seemed to stop under load.

**Cause.** A kind's CPU time is the sum over its living threads, and the rest of the process's time counts as "other". A scan runs on a thread that ended after ten idle seconds. By estimate scans are that far apart at 100M, so their time left
the kind `recall`, whose counter went back. [An earlier table](where-the-time-goes-on-one-host.md#threads) fits that: trials and others took 0.34 and 1.03 cores at 10M, and 0.03 and 1.39 at 100M.

**Fix.** Those threads now last as long as the process.

**Do trials stop?** A counter in the scan itself showed 0.2 to 0.3 cores at 10M, in runs at up to 94% of the cluster's capacity. At 40M, in overloads that failed a quarter to a half of the searches, it showed 0.3 and 0.7 cores in two runs
and under 0.1 in two others, of 36 and 65 s. We did not find out whether those were waiting to pay for earlier scans. It was not measured at 100M.

**Cost.** A few idle threads.

**Test.** `a_scan_still_counts_as_recall_when_the_next_is_long_in_coming`.
