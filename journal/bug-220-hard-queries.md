# Bug 220: some hard queries are partial in a healthy cluster (in part)

**Found by** a review of our own admissions: [W2](bug-W2-large-coordinates.md) and [W3](bug-W3-deadline.md).

**Cause.** No code can show a tie, so a search reads every record that may beat its last hit. Under `dot`, a negative one-hot query ties most sparse rows at zero.

**Fix** (`store/src/records/bounds.rs`). A replica under `dot` knows whether any of its vectors has had a negative component. If none has, and the query has no positive one, no product is
over zero. A search that sifts skips the replica once its last hit is that good. That is a proof, and no estimate.

Work for a full reply at k = 10, in one process:

| Query | Rows | Steps | Codes | Records read |
|---|---|---|---|---|
| Negative one-hot, before | 16,000 | 262 | 33,792 | 15,129 |
| ... and after | 16,000 | 262 | 7,477 | 36 |
| Zero, among almost equal lengths (open) | 16,000 | 262 | 20,564 | 16,000 |
| A shared large coordinate, with no frame (open) | 12,000 | 16 | 51,938 | 12,038 |

**Tests.** `a_query_that_ties_most_sparse_rows_at_zero_is_answered_in_full` was an expected failure. Its twin, which required a partial reply, is now
`a_slightly_negative_component_among_sparse_rows_is_found_but_needs_more_time`.

**Cost.** Such a replica reads its vectors when it is loaded, as far as the first negative component. One with over 32 MiB reads none, and has no bound. No format changes.

**Still open.** The last two rows read each record about once, and are full with a longer deadline. Each has an expected failure. They need a stored length for each record, and a new frame
in a generation. Neither was built. Other mass ties, narrow filters at k = 100 among 10M vectors, and a sudden load after an import were not measured again.
