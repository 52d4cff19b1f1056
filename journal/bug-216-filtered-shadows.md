# Filtered recall was never measured

**Found.** An independent test of the API saw no `measured_recall`.

**Cause.** Filtered searches had no shadow searches.

**Fix.** They have.

**Cost.** They share the same budget.

**Test.** `a_filtered_search_has_a_shadow_with_the_same_filter`.
