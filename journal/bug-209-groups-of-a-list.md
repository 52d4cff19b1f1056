# 209: `group_by` on a list returned the wrong points

**Found by** an independent test of searches.

**Cause.** A point was taken only if all of its values were new, so the nearest point of a value was dropped if it shared another with an earlier hit.

**Fix.** A point is taken if any of its values is new. It was made with that of [503](bug-503-filters-freeze-a-server.md), which has the cost.

**Test.** `test_each_value_of_a_list_has_its_nearest_point_in_a_group`.
