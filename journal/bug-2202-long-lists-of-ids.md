# Bug 2202: a search among a long list of ids is always partial (open)

**Found by** an independent test at the limits. On an idle cluster, 98 of 100 searches among 1,000 listed ids were partial. With 5,000 all were, and recall was 0.18. The same points, chosen by a declared field, gave 1.00.

**Likely cause,** from reading the code. Ids are read 240 at a time, one batch after another, from two leaders each and past both caches (`server/src/query/listed_ids.rs`). Each costs 120 µs of CPU.

**No fix has been tried.** Send all batches at once, use the caches, and let any replica with a lease score its own ids.

**Test,** expected to fail: `test_a_search_among_as_many_listed_ids_as_are_allowed_is_full`.
