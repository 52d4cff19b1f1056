# Bug 1811: trimming the payloads of groups holds a search thread (open)

**Found by** an independent test of requests at the limits. A query for groups left 256 keys out of 1,000 payloads with long lists. Another key's search waited for 2.4 to 3.5 s.

**Likely cause,** from reading the code. All hits are trimmed in one loop (`qdrant/src/groups.rs`).

**No fix has been tried.** Yield by cost, or trim on another thread.

**Test,** expected to fail: `test_leaving_members_out_of_groups_holds_up_no_other_search`.
