# A scan of matches stopped early

**Found.** An independent test of searches got recall 0.698 for a category of texts.

**Cause.** Best matches that shared a cell drew the horizon in.

**Fix.** The scan lasts at least as long as the fallback's patience. Recall is 1.000.

**Cost.** A prototype scored 2,996 codes, not 2,288, for a 1% filter on the 1M stand-in.

**Test.** `unfitted::a_scan_of_matches_goes_on_beyond_a_cell_that_has_most_of_them`: 0.701 before.
