# Bug 2204: the scans that measure recall failed searches in bursts

**Found by** an independent test of the default deadline, which traced 909. Where servers share cores, 0.26% of the marketplace's searches failed at 40% of its capacity, nearly all during the scans of trials.

**Cause.** Every server scans at the same moment, and did so without a break. A low priority does not make a running thread give up its core, so each hand-off waited for some milliseconds.

**Change.** A scan rests after each half millisecond of work, so that it takes a fifth of a core, or four times its budget if that is more. Its charge runs from its start, so trials are no rarer.
An import's scans do not rest. `SCHED_IDLE` had worked in the test, but a starved scan could hold a replica's lock.

**Cost.** A scan lasts up to five times as long, and its timeout has grown by as much.

**Not shown.** The effect on failures has not been measured, since that takes a quiet host. `a_scan_rests_after_each_slice_...` tests only the pacing.
