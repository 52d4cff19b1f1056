# W18: a full reply was short of vectors that were reassigned during its search

This fix has been replaced: [every pointer now has its point](moved-vectors.md), which closed what was left.

**How it showed.** Of 12,000 vectors all but 300 were deleted, so that cells merged. Searches with `k` = 1000 ran meanwhile, on six healthy
servers. In 5 of 18 changes of cells, one reply was full and lacked a few of the 300.

**Cause.** A vector went from a partition that the baton had yet to visit to one that it had visited. Only the query's own two homes are
visited in a safe order. The reassignment did leave a [forwarding pointer](overwrites.md#a-search-that-outlasts-the-overwrite), but with no point, and
searches took those up only for ids that they were following already. The search saw nothing amiss, since it had a hit for every vertex that it had found.

**Fix** (`search/src/forwarded_hit.rs`). A search that has found fewer than `k` vertices needs every vector, however far. So it takes up those
pointers too, at an infinite distance, and follows the ones whose ids it still lacks when its walk is over. That covers splits and merges alike, and a
vector that moves within one server between two slices of a walk. The rules for overwrites do the rest: the reply is partial if the new place is out of
reach, or if a pointer may have been forgotten, as on a replica that has just been loaded.

A search that has found enough vertices drops those pointers, so that no reply is padded with a far vector. If it is short of hits it begins again, as
before. The second try follows them if it finds fewer vertices than it would list, and is otherwise partial if it is still short.

| Instead | |
|---|---|
| A second try, or a partial reply, whenever a short search meets changing cells | Small collections that grow are searched like that all the time, and a second try has the same race. |
| Put the point in a reassignment's pointer | Every reassignment would log its vector once more, and crowd out the pointers of overwrites, which makes searches partial. |

**Tests.** `a_reply_is_not_short_of_vectors_that_are_reassigned_to_where_its_search_has_been` fails without the fix. It has `k` above, at and just below the
count. `vectors_that_are_reassigned_to_where_a_search_has_yet_to_go_cost_it_no_trip` checks the cost. The second try has no test of its own.

With the fix, the first case had no short reply in 18 changes of cells and 28,700 searches. In one change, while the host was overloaded, 12 replies were partial
and 3 searches failed. Their cause was not traced. All the other replies were full.

**Cost.** No format or message changes. A search that did miss a vector makes a further visit to read it. One that has found fewer than `k` vertices carries up to
`k` + 256 forwarded hits while cells change. It is partial if more than that are still missing, which takes a mass delete of vectors that were reassigned in the last second.

Taking up pointers costs time in proportion to their number and to that list's length. With 5,000 at one server, on a busy host, it took about 3 ms at `k` = 10 and
10 to 24 ms at `k` = 1000. A search pays that only at the visits after which it still has fewer than `k` vertices.

## What is left
A search that finds `k` other vectors can still miss one that is reassigned past it, and returns the next nearest. That counts against its recall, as any other
miss does, but ARCHITECTURE.md promises that no search misses such a vector. Only the pointer's point could tell whether the vector is near enough, at the cost
that the table gives. `known_issue_w18_a_search_that_finds_enough_others_misses_no_reassigned_vector` is expected to fail.

**Since then,** 2b4aaaba [fixed the rest](moved-vectors.md). The expected failure is now the test `a_search_that_finds_enough_others_misses_no_reassigned_vector`.
