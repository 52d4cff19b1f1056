# Bug 1811: trimming the payloads of groups held a search thread

**Found by** an independent test of requests at the limits. A query for groups left 256 keys out of 1,000 payloads with long lists. Another key's search waited for 2.4 to 3.5 s.

**Cause.** Every part of a payload was compared with every key that led to it, so one payload cost its parts times the keys. The hits of groups were all trimmed in one loop, even
those that their search had trimmed already. Searches, gets and scrolls yielded, but only after 128 payloads, whatever those cost.

**Fix.** A selection keeps its paths in order, and each step of a path is a binary search (`query/src/selection.rs`). A tree of paths would do the same, but 256 deep keys would take megabytes for each
query of a batch. All loops that trim or group payloads now pay by the bytes that they will read, and yield after each turn's worth, as filters do. No hit is trimmed twice.

**Result.** In the case, the other key's longest wait was 45 ms, on a busy host. Six of its 268 searches still missed their 50 ms there, since a payload is not trimmed in parts.

**Cost.** Sorting up to 256 keys for each query. It was not measured.

**Tests.** `a_part_of_a_payload_is_compared_with_only_a_few_of_many_keys` counts comparisons, and `other_tasks_run_after_each_turns_worth_of_work` turns. `test_leaving_members_out_of_groups_holds_up_no_other_search` bounds another key's wait on a real server, by the search thread's CPU time: it was 0.24 s with the fix, and 1.55 s without.
