# Bug 3203: `salvage` said nothing of a log that was cut short

**Found by** an independent test of the operator's tools. The copy of a survivor's directory was interrupted in its log. `salvage` wrote no doubts, though saved points were missing and deleted ones were back.

**Cause.** `store/src/log/remains.rs` saw a loss only by a torn header, or by the log's marker, which moves when a new file begins. A file that was cut between two batches looked like a log that ended there.

**Fix.** The log now keeps a page after its last batch, unless the file is full. So a file that ends with a batch and is not full has been cut, and `salvage` doubts it. It also doubts a log with no marker.
A copy takes that last, and nothing else shows that the newest file is missing.

| Option that lost | Why |
|---|---|
| Doubt a length that is no multiple of the 256 KiB by which files grow | Programs copy in such units, so that is just where they stop. |
| A page after every batch, even in a full file | Built first. It changed the released bytes of the golden log, and made files larger than their bound. |
| Move the marker whenever a batch ends its file | A file that is cut just after its first batch has such a marker too. |

**Cost.** A file grows one batch sooner. An older build's log is doubted without need if its last batch happens to end the file, which is one time in 64 for batches of a page.

**What cannot be had.** A copier that lays out the whole file first, and is then interrupted, leaves zeroes after the last batch that it copied. Those are the bytes of a log that ended there.

**Tests.** `the_remains_of_a_log_that_was_cut_short_anywhere_have_losses` and `test_salvage_doubts_a_log_that_was_cut_short`.
`the_remains_of_a_whole_log_have_no_losses_though_a_batch_ends_where_its_file_grows` guards against false doubts.
