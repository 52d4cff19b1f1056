# Filtered searches missed new topics

**Found.** An independent check of clients' records got recall 0.65 while cells changed, and 0.804 after an import.

**Cause.** The scan of matches ignored far groups, and new cells drew its horizon in.

**Fix.** It takes hints, and has the fallback's patience under each router. Recall is 0.999 and 0.998.

**Cost.** Not measured by itself.

**Test.** `a_filtered_search_finds_a_topic_that_came_after_the_import` and `a_filtered_search_finds_a_topic_that_is_moving_to_a_cell_of_its_own`.
