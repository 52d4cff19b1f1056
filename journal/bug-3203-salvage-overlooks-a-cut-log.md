# Bug 3203: `salvage` says nothing of a log that was cut short (open)

**Found by** an independent test of the operator's tools. The copy of a survivor's directory was interrupted in its log. `salvage` wrote no doubts, though saved points were missing and deleted ones were back.

**Likely cause,** from reading the code. `store/src/log/remains.rs` sees a loss only by a torn header, or by a mark that moves when a new file begins. It drops a partial page silently.

**No fix has been tried.** Log files are preallocated, so a short one could be told by its length.

**Test,** expected to fail: `test_salvage_doubts_a_log_that_was_cut_short`.
