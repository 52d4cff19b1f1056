# Bug 514: searches with payloads wait for each other (open)

**Found by** an independent test of the fix of 226. At 1 GiB, none of 16 searches for 1,000 hits with payloads of 8 KB ended in 25 s.

**Cause.** Each holds a part of the pool while it waits for more.

**Tried.** f9099d2e had them wait outside the pool, which mended the case. It was undone because `the_largest_requests_are_refused_by_a_server_that_has_no_room_for_them` failed in four runs of five with it,
and passed its one run without. That test's server is within about a MiB of its limit, so the fix may not be at fault.

**Test.** None. f9099d2e has one.
