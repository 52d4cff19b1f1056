# 414: sound files were refused, and two flags misbehaved

**Found by** an independent test of backups, and an independent review of the code.

**How it showed.** S3 folders with a dot, Spark's sparse zero vector and DuckDB's intervals were refused. `--ignore-other-columns` kept an export's payloads. An interrupted fill from `.npy` could not be completed as its message said.

**Cause.** Folder markers were guessed by their lack of an extension; an empty list was taken for a null; the record reader panics on intervals; an export's column was exempt from flags; and any point barred numbered rows.

**Fix.** An empty object with others under it is a folder. Empty lists are told from nulls. Intervals are read from their bytes. The flag covers `payload`. Numbered rows are appended if each point is the row of its number.

**Cost.** That last check reads the points that are there.

**Tests.** `an_empty_object_is_a_folder_whatever_its_name_if_others_are_under_it`, `test_a_sparse_vector_with_no_entries_is_imported_as_zero`, `a_two_level_list_and_an_interval_are_read_as_they_are_meant`, `test_ignoring_other_columns_leaves_out_an_exports_payloads`, `test_an_interrupted_fill_with_numbered_rows_is_completed`.
