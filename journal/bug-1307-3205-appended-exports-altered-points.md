# Bugs 1307 and 3205: an appended export did not give a point its row

**Found by** two independent tests of the operator's tools.

**Symptom.** Both need writes with and without versions. After `seller.name` was changed with a version and `seller` was set to `"closed"` without, an append stored `"seller": {}`.
And a row whose vector no version had written left an older versioned vector in place, and counted as saved.

**Cause.** A copy wrote each stamped path by force, even where its own JSON had no such object. And what no version wrote counted as older than every version.

**Fix.** A copy's tree is joined with the point's. A mark of an object, where the JSON has none, shows a later change without a version, which then stands. What no version wrote counts as an upsert without one,
made just before the copy's oldest stamp. So it replaces what is older than that, and nothing newer.

**Tests.** Both cases of `test_an_appended_export_has_what_was_written_without_a_version` fail on fcdde5a4. `a_copy_of_a_point_counts_as_the_writes_that_made_it` no longer has the seven copies that are made of changes alone,
since those are the second bug's rows. `what_no_version_wrote_in_a_copy_replaces_all_that_is_older_than_its_stamps` covers them.

**Cost.** Such a row also replaces a versioned write that came after the export, if its version is below all of the row's.
