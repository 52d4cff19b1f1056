# Bug 2306: Python took a dict's keys for versions

**Found by** an independent test of the clients. With `versions={7001: 1, 7002: 1}`, the ids became the versions, so later updates were dropped as stale.

**Cause.** `as_versions` iterated whatever it was given. Only `as_ids` knew what can be iterated and yet is no column.

**Fix.** Both now use `is_column` and `as_integer`. A dict, a set, bytes, a table, booleans and masked values are refused as versions, before anything is sent.

**Test.** `test_what_is_no_column_of_versions_is_refused`.
