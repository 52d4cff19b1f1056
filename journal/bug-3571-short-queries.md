# Bug 3571: short queries among rows of one length are partial at any deadline (open)

**Found** by an independent test of recall. Among 100,000 normalised time series under `l2`, the queries were nearly flat series, a tenth as long as a row.
On one idle server, 19 of 40 were partial with a deadline of 30 s, and the same in fcdde5a4. None was at 0, 0.02, 0.4 or 1 times a row's length, or with `"exact": true`.
On three servers and other series, 107 of 150 were partial, and the one that we traced had worked for 24 ms. The known issues had advised a longer deadline, which does not help.

**Cause,** by reading. The codes cannot tell the rows apart for such a query, so more than `MAX_LISTED` (32,768) of them contend.
`shortlist` in `search/src/walk/results.rs` then marks the reply partial, however much time is left.

**No fix has been tried.** Such a search could go on to sift, as an exact one does.

**Test,** expected to fail: `test_a_short_query_among_normalised_series_is_full_given_time`.
