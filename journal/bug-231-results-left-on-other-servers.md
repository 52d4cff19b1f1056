# Bug 231: results in farther cells are left on other servers

**Found by** a data set that was written to check the fix of [230](bug-230-diffuse-cells.md).

**How it showed.** `scenes-with-objects` has 400,000 rows under `l2`, each a background with two objects. On ten real servers, 1,000 queries of one or two objects alone had recall@10 of 0.946 in full replies.
In one process, 300 queries of each kind had 0.926 and 0.936 before that fix, and 0.933 and 0.939 after it. Single objects that are 1.5 times as strong have 0.916.

**Cause.** Few edges lead to an object's rows in other backgrounds' cells, and those cells' centroids score badly, so the edges have few votes. About two thirds of the misses are on servers that the search never visited.
With all partitions on one server, recall is 0.974 and 0.968. Few of the near cells are diffuse, so the rule of 230 seldom applies.

**Attempts,** on ten servers in one process, with 500 queries of each kind. The last has 300.

| Rule | One object | Two | Cost to ordinary searches of the 1M stand-in |
|---|---|---|---|
| As it is | 0.937 | 0.939 | 1.02 hand-offs |
| If a result is beyond the near cells, forgive a candidate as bad a centroid as any result has | 0.950 | 0.950 | 1.18 |
| Multiply votes by the square of one more than the number of such results | 0.956 | 0.955 | 1.19 |
| Both | 0.966 | 0.957 | 1.33 |
| Always forgive, and count votes 100 times | 0.971 | 0.966 | 2.66 |
| One diffuse cell is enough for the rule of 230 | 0.950 | 0.954 | More fallbacks, and partial replies beside a lost partition |

None was kept. "Both" is the best lead, but its square is fitted, it has little margin, and it adds 30% to the hand-offs of searches that are [near their limit](bug-224-stray-misses.md).
It was not tried on the stronger objects, or beside lost partitions.

**Fix.** No hand-off rule alone cures it: visiting every server gives the stronger objects 0.943. The slack, the votes and the scan of cells must widen together, which is what the rungs of
[the ladder](ladder.md) do. On ten servers in one process, 300 of the stronger objects have 0.933 at rung 2, 0.967 at rung 4 and 0.99 at rung 6.

**Tests.** `test_a_query_of_objects_finds_its_nearest_among_scenes_on_other_servers` on real servers, and
`queries_that_match_a_part_of_each_vector_reach_the_target_on_a_saturated_cluster`.
