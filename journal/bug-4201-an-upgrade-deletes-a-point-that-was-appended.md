# Bug 4201: an upgrade deletes a point that was appended after its late delete (open)

**Found by** an independent test of the fixes of versions.

**Symptom.** On fcdde5a4 a point [outlived its delete](bug-1002-late-delete-left-the-point.md), and `import --append` then listed it again, without a version. Once format 10 was finalized, a versioned change
was saved and deleted the point. The pass that finishes such deletes took 20 of 20 with no write at all.

**Cause.** Format 10 takes stamps whose whole payload is newer than their vector for a delete (`read_spelt` in `types/src/stamps/text.rs`). But on fcdde5a4 a merge without a version kept the stamps (bug 3202), so a later upsert looks the same.

**No fix has been tried.** A row that writes only the vector, or members that have stamps, leaves no trace.

**Test,** expected to fail: `test_a_point_that_was_appended_after_its_late_delete_outlives_an_upgrade`.
