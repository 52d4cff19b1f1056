# Bug 346: calls by filter time out while servers of 54b9b63d remain

[Raising the floor](bug-352-the-floor-is-format-8.md) ended this bug, and removed the partial fix that is described here.

**Found by** an independent test of upgrades. With one or two of five servers upgraded and 300,000 points, a count or a delete by filter gave 504 after 30 s on busy cores, against 0.3 s. No answer was wrong.

**Cause.** The fix of [206](bug-206-counts-beside-overwrites.md) replaced the call by which servers count for each other. Where a partition has no replica on a server of the caller's build, every point was read instead.
An old server does not even refuse the new call, so each of four tries first waited a second.

**Fix.** The metadata says which servers are old, and they are not asked to scan. They can search, though, and a search follows the points that move or else is partial. So an exact search whose reply
is full, with fewer than `k` hits, has every match. One with `k` hits splits the range of keys (`server/src/reads/match_search.rs`). Each hit is then read and tested.

Every such search reads all matches' records, so reading every point is faster if matches are common. It is also the only way if searches stay partial, which was [211](bug-211-made-up-query.md).
The two therefore take turns at one cursor, and reading keeps its turn for as long as it finds matches faster. With plain equal turns, the last count below took 25 s, of which 4 were the wait.

Seconds through the one upgraded server of five, with 300,000 points, in one run on a busy host:

| Matches | Count | Beside two clients that overwrite matches |
|---|---|---|
| 100 | 0.01 | 0.06 |
| 3,000 | 0.27 | 0.8 |
| 15,000 | 1.6 | 4.9 |
| 150,000 | 12, as for reading every point | 504 |

All of 665 further counts were exact, under `cosine` and `dot` with string ids, while the matches were overwritten, the collections grew twelvefold, and old servers were paused and killed.

**Still open.** A call with tens of thousands of matches may read every point. So does a count of 1,000 or more that is sent to an *old* server, since the new ones no longer answer its call.

**Rejected.**
- *Using the old count, or answering it.* It sums partitions at different moments, so an overwrite makes it wrong. One upgraded server sees only its own directories, and cannot correct the sum.
- *Using it if nothing changed meanwhile.* The old reply is a bare number, and the old status has only gauges and counts of saved writes, which miss a write that is under way. Two equal counts prove nothing.

**Tests.** `test_a_count_by_a_declared_field_ends_in_time_during_an_upgrade`, which fails without the fix, and `test_calls_by_filter_are_exact_beside_overwrites_during_an_upgrade`.
`test_an_old_servers_count_of_many_matches_ends_in_time_during_an_upgrade` is expected to fail.

**The fix first gave wrong answers,** as an independent test of it found. Old servers judged words by their own rules (210), so a count of "GROSSE" gave 14 of 60.
They now get only outermost conditions made of tests on an allow-list (`Filter::widened_for_format_7`), which has no text. Sets of doubles get margins for their rounding, and are emptied
under a negation. With no condition left, every point is read. The test is `test_an_upgraded_server_lists_matches_by_its_own_rules_of_words`.
