# Bug 3204: an append with versions erased members

**Found by** an independent test of imports. With `--version-column` and no flag about payloads, an append erased members that were saved without a version while it ran. That is bug 434, in format 9.

**Cause.** Rows with versions were sent as upserts, in the belief that a version spares whatever is written later. It spares only what has a newer version.

**Fix.** Every row is sent as a merge unless `--drop-payloads` is given. With `--keep-payloads`, a null in a row's JSON now also counts as lacking, as a null in a column does.

**Tests.** `test_rows_with_versions_spare_a_member_that_their_check_did_not_count` and `test_a_null_in_json_replaces_no_member_that_is_to_be_kept`.
