# Bug 357: a collection's description breaks Qdrant's schema

**Problem.** Settings that Trellis lacks were given as zero, below Qdrant's minimums, and `wal_config` was absent. So the Python client's `migrate()` crashed. An index on `offers[].price` was shown as `offers.price`,
and every index claimed every point.

**Fix.** Those settings have Qdrant's defaults. A declared field may keep `[]` in its name (format 9), so the name also survives backups, which a table of spellings beside the fields would not have.
Columns keep a count of their filled slots, which travels with a replica's figures. A count by filter would have been exact, but tools poll this call, and it would scan the collection once for each field.

**Ignored settings.** `replication_factor` and `write_consistency_factor` promise durability, so more than Trellis gives is refused. The others that are ignored either tune storage, or ask for less than Trellis does anyway:
quantization, `indexed_only`, `hnsw_ef`, `wait`, `ordering` and `consistency`.

**Tests.** `test_an_index_keeps_its_name_and_counts_the_points_that_have_it`, `test_more_copies_than_trellis_keeps_are_refused`, and `migrate()` in `tests/qdrant/check_python.py`.
