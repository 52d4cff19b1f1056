# Bug 3571: short queries among rows of one length were partial at any deadline

**Found** by an independent test of recall. Among 100,000 normalised time series under `l2`, the queries were nearly flat series, a tenth as long as a row.
On one idle server, 19 of 40 were partial with a deadline of 30 s, and the same in fcdde5a4. None was at 0, 0.02, 0.4 or 1 times a row's length, or with `"exact": true`.
On three servers and other series, 107 of 150 were partial, and the one that we traced had worked for 24 ms. The known issues had advised a longer deadline, which does not help.

**Cause.** The codes cannot tell the rows apart for such a query, so more than `MAX_LISTED` (32,768) of them contend. A walk went on to sift only if a third of its codes were open, or if the beam had dropped
contenders, which it does at twice that limit. In between, `shortlist` in `search/src/walk/results.rs` cut the list and marked the reply partial, however much time was left.

**Fix.** A search that has the time for more contenders than a shortlist takes sifts instead. One that lacks the time still reads its best ones, which makes the better partial reply. One with a fixed `beam` is still cut.

**Cost.** Such a search scans the codes a second time.

**Test.** `test_a_short_query_among_normalised_series_is_full_given_time` was an expected failure, with 18 of 40 replies full.
