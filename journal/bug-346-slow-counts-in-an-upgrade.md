# Bug 346: calls by filter time out while servers of 54b9b63d remain (open)

**Found by** an independent test of upgrades. With one or two of five servers upgraded and 300,000 points, a count or a delete by filter gave 504 after 30 s on busy cores, against 0.3 s. No answer was wrong.

**Cause.** The fix of [206](bug-206-counts-beside-overwrites.md) replaced the call by which servers count for each other. Where a partition has no replica on a server of the caller's build, every point is read instead.

**Not fixed.** An old server can only count in the way that was wrong beside overwrites. Asking it would trade a time-out, for the minutes that an upgrade takes, for wrong answers.

**Test.** `test_a_count_by_a_declared_field_ends_in_time_during_an_upgrade` is expected to fail.
