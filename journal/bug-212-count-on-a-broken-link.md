# One broken link made a count fail

**Found.** An independent check of clients' records: with one link of three cut, counts at both of its ends gave 504 after 30 s.

**Cause.** Each partition was counted by its first server alone. If that did not answer, every point was fetched.

**Fix.** A [scan](bug-206-counts-beside-overwrites.md) prefers the local replica. If a server fails, or does not answer the first step within a second, it begins again with others.

**Cost.** With three servers, one does all of a count's work.

**Test.** `test_a_count_goes_round_a_broken_link`.
