# 425: some Iceberg tables were imported with their deleted rows

**Found by** an independent test of the fix of 423, which caused it.

**How it showed.** A log named `v3-UUID.metadata.json` or `v3.metadata.json.gz` was not recognised.

**Cause.** Only two of the ways of numbering a log were known.

**Fix.** The `v`, the UUID and the compression are each stripped by themselves.

**Cost.** None.

**Test.** `test_no_part_of_a_table_with_a_log_is_imported`.
