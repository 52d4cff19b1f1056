# Undeclared filters lost recall

**Found.** An independent test of searches got recall 0.593 among near duplicates.

**Cause.** Vertices in doubt lowered the ceiling, and then failed the filter.

**Fix.** The beam, the shortlist and the trigger for copies allow for spare vertices. Recall is 1.000. Mending only the beam gave 0.763.

**Cost.** Such searches may scan every cell.

**Test.** `unfitted::near_duplicates_that_fail_an_undeclared_filter_hide_no_match`: 0.868 before.
