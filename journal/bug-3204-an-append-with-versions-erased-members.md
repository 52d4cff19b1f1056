# Bugs 3204 and 3021: an append with versions erased members that were saved without one

**Found by** an independent test of imports. With `--version-column` and no flag about payloads, an append erased members that were saved without a version while it ran. That is bug 434, in format 9.

**Cause.** The import checked beforehand that no row would remove a member. Rows with versions were then sent as upserts, which spare only what has a newer version.

**Tried, and undone.** Such rows were sent as merges. An independent test of that fix found a worse bug (3021): a merge leaves no stamp on the whole payload, so a late upsert of an older version
added its members for good. That takes only a snapshot's load and then a queue's replay, while 3204 takes writes with and without versions, at the same time.

**A wrong guess.** The next plan was a write that stamps the whole payload, and spares the members that have no version. But a change without a version leaves the stamps as they are. So once a point has had a versioned upsert,
a moderator's member looks like part of it. To spare all such members would keep those of an older upsert that came between the check and the row, which is 3021 again.

**Fix,** in format 10. The directory makes the import's check again, while it holds the id's queue (`replica/src/leader/directory_owner/versions/rows.rs`). The row is still a versioned upsert, so older writes are stale.

- If no version has written the point, the members that the row lacks are kept. The result is that of the row followed by their changes.
- Otherwise a row that would remove a member is refused, and the import fails and asks for a flag. It would have done so if the member had come before its check.

**Cost.** Such an append can now fail part way, where it used to erase. A row's two payloads are compared once more, which was not timed. Until format 10 is finalized, rows are sent as before.

**Fixed on the way.** With `--keep-payloads`, a null in a row's JSON counts as lacking, as a null in a column does.

**Tests.** `test_an_append_with_versions_spares_a_member_that_its_check_did_not_count` and `a_sparing_row_removes_no_member_and_lets_no_older_upsert_add_one`. `test_a_row_with_a_version_makes_an_older_upsert_stale` guards against 3021,
and `test_a_null_in_json_replaces_no_member_that_is_to_be_kept` covers the nulls.
