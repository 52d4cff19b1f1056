# 407: a column `seller.id` never matched

**Found by** an independent test of users' workflows.

**How it showed.** After `import --payload --field seller.id=keyword`, a filter on it matched nothing, so a `must_not` deleted every point.

**Cause.** The import kept the name whole, and a filter reads it as a path.

**Fix.** The import puts such a column, or such a member of a structure, where the path leads. A row with two values for one place is a bad row. The keys of maps are data, and stay whole.

**Cost.** The payload is `{"seller": {"id": ..}}`. Points that were imported earlier keep the flat name until they are imported again. An upsert still stores the JSON that it is given, as Qdrant does.

**Tests.** `test_a_column_with_a_dot_in_its_name_can_be_matched`, `test_values_that_no_random_file_has_are_kept`.
