# Bug 4203: stamps make small reads too large

**Found by** an independent test of the fixes of versions. fcdde5a4 refuses the writes that lead to it.

**Symptom.** Each of 120 points had 62 KB of payload, with 600 members that a versioned change had set. A search for three of their ids was `too_large`. So were a count, a delete by that filter, and a filtered scroll of one point.

**Cause.** These calls read `POINTS_PER_READ` points at a time, which fit in 8 MiB only without the room that format 10 gives to stamps.

**Fix.** A read of up to so many points may bring all that they can hold. It pays for twice as much at each attempt (`server/src/reads/paid_reads.rs`).

**Cost.** Only such reads take more memory. `check` had kept the old limit, [until later](bug-720-check-at-two-billion.md#the-second-round).

**Test,** which was an expected failure: `test_a_search_for_three_of_some_large_points_with_versions_is_answered`.
