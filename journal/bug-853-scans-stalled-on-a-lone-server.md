# Bug 853: scans stalled after a lone server restarted

**Symptom.** After one restart of a cluster of one server with 1M points, every count and sparse search took tens of seconds, or timed out. The restart before had been harmless. No answer was wrong.

**Cause.** A scan waits until a replica has applied the log that it had when its lease was last renewed, and learns of both with each lease. A lone voter's lease is given once, for ever. If that was while the new leader's
first entry was unapplied, the scan waited in vain, and at last read every point.

**Fix.** The wait is for intents that another voter may have acted on. A replica that needs no grantor has none, so it reports nothing to wait for.

**Test.** `a_lone_server_shows_scans_its_log_as_applied_whenever_its_first_sync_is_slow`, which fails without the fix.
