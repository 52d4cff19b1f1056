# Counting and listing failed on zero-mean vectors

**Found.** An independent test of searches: count, scroll and delete by filter gave 504 at once on 100,000 z-normalised vectors.

**Cause.** They found matches by searching for a vector of ones. It ties with every such vector, so the search was partial, which was reported as lateness.

**Fix.** They [scan the replicas](bug-206-counts-beside-overwrites.md), with no query. That entry has the cost.

**Tests.** `test_vectors_whose_components_add_up_to_zero_can_be_counted_and_listed`, and `test_more_matches_than_one_scan_lists_are_each_found_once`.
