# 404: after pandas's `set_index("id")`, every vector got another id

**Found by** an independent test of imports and backups.

**How it showed.** A frame with ids 1 to 1,000 as its index was imported with ids 0 to 999, and no warning.

**Cause.** pandas saves an evenly spaced index only as a range in the file's footer. The import did not read that, saw a file with only vectors, and numbered its rows.

**Fix.** `trellis/src/files/pandas.rs` makes a named range a column, so every rule for columns holds for it: it can be the ids, go into the payload or be ignored, and is never dropped silently.
A range that does not fit the file's rows, as after `partition_cols`, is refused if it is needed. Every frame has an unnamed range, so that is ignored, unless it would contradict the rows' numbers.

**Cost.** A file with a named range now needs a flag for it, as for any other column.

**Tests.** `test_an_evenly_spaced_index_of_pandas_gives_the_ids`, `test_an_index_of_pandas_is_never_dropped_silently` and `test_slices_of_a_frame_are_numbered_through_if_they_are_in_order`.
