# 409: a partition of a Delta table gave its deleted rows

**Found by** an independent review of the code.

**How it showed.** `import table/day=1` exited 0 with 50 rows that had been deleted.

**Cause.** A table's log was looked for only below the argument.

**Fix.** It is looked for in every folder above too, by the real path, and in S3. Iceberg's log counts as well.

**Cost.** Three listings for each level of a key in S3. A level that the caller may not list is passed over.

**Tests.** `test_no_part_of_a_table_with_a_log_is_imported`, `test_a_folder_above_the_key_gives_its_column_or_shows_a_table`.
