# W8: `search_many` padded with a legal id

**How it showed.** A row with fewer than `k` hits is filled with `NO_ID`, which is 2^64 - 1. A point may have that id, so a caller that
dropped `NO_ID` could drop a hit.

**Cause.** Only the filler showed where a row's hits ended. Every 64-bit value is an id, so no filler can be safe.

**Fix.** `BatchHits.counts` now says how many entries of each row are hits, and the
documents say to use it. The filler and its infinite distance stay, for callers that rely on them.

**Test.** `test_padding_can_be_told_from_a_point_with_the_same_id`.

## Cost
One more array in the result.
