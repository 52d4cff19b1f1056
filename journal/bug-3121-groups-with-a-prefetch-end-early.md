# Bug 3121: groups with a prefetch end early

**Open. Found by** an independent test of calls and keys. fcdde5a4 has it too.

A query for ten groups gave one, where Qdrant's local mode gives ten. The outer query had dropped one hit of its prefetch, by its `score_threshold`, or because the point lacked the vector that ranks again.

**Cause.** `find_groups` takes a round with fewer hits than it asked for as proof that there are no more. With a prefetch, only the prefetch's own length shows that.

**Test.** `test_groups_are_complete_if_their_query_drops_a_hit_of_its_prefetch`.
