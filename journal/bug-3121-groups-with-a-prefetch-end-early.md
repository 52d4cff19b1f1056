# Bug 3121: groups with a prefetch end early

**Found by** an independent test of calls and keys. fcdde5a4 had it too.

A query for ten groups gave one, where Qdrant's local mode gives ten. The outer query had dropped one hit of its prefetch, by its `score_threshold`, or because the point lacked the vector that ranks again.

**Cause.** `find_groups` takes a round with fewer hits than it asked for as proof that there are no more. With a prefetch, only the prefetch's own length shows that.

**Fix.** With a prefetch, a short round ends the search only if it also adds no point. That can cost one more round. It still ends early if the outer query drops all of a round's new hits.

**Test.** `test_groups_are_complete_if_their_query_drops_a_hit_of_its_prefetch`.
