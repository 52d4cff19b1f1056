# Bug 4203: stamps make small reads too large (open)

**Found by** an independent test of the fixes of versions. fcdde5a4 refuses the writes that lead to it.

**Symptom.** Each of 120 points had 62 KB of payload, with 600 members that a versioned change had set. A search for three of their ids was `too_large`. So were a count, a delete by that filter, and a filtered scroll of one point.

**Cause.** These calls read `POINTS_PER_READ` points at a time, which fit in 8 MiB only without the room that format 10 gives to stamps.

**No fix has been tried.** Such a read could be halved until it fits.

**Test,** expected to fail: `test_a_search_for_three_of_some_large_points_with_versions_is_answered`.
