# Bugs 3204 and 3021: an append with versions erases members that are saved without one (open)

**Found by** an independent test of imports. With `--version-column` and no flag about payloads, an append erases members that were saved without a version while it ran. That is bug 434, in format 9.

**Cause.** Rows with versions are sent as upserts, which spare only what has a newer version.

**Tried, and undone.** Such rows were sent as merges. An independent test of that fix found a worse bug (3021): a merge leaves no stamp on the whole payload, so a late upsert of an older version
added its members for good. That takes only a snapshot's load and then a queue's replay, while 3204 takes writes with and without versions, at the same time.

**Left to try.** A write in format 10 that stamps the whole payload, and spares only the members that have no version. It needs a way to ask for it through `Merge`.

**Fixed on the way.** With `--keep-payloads`, a null in a row's JSON counts as lacking, as a null in a column does.

**Tests.** `test_an_append_with_versions_spares_a_member_that_its_check_did_not_count` is expected to fail. `test_a_row_with_a_version_makes_an_older_upsert_stale` guards against 3021,
and `test_a_null_in_json_replaces_no_member_that_is_to_be_kept` covers the nulls.
