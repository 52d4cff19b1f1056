# Bug 4201: an upgrade deletes a point that was appended after its late delete

**Found by** an independent test of the fixes of versions.

**Symptom.** On fcdde5a4 a point [outlived its delete](bug-1002-late-delete-left-the-point.md), and `import --append` then listed it again, without a version. Once format 10 was finalized, a versioned change
was saved and deleted the point. The pass that finishes such deletes took 20 of 20 with no write at all.

**Cause.** Format 10 takes stamps whose whole payload is newer than their vector for a delete (`read_spelt` in `types/src/stamps/text.rs`). But on fcdde5a4 a merge without a version kept the stamps (bug 3202), so a later upsert looks the same.

**Fix.** A row that writes only the vector leaves no trace, so no stamps can show that a stored point is deleted. Now only a delete takes a record away. A change amends it, an older upsert is stale, and the pass only hashes names.

**Cost.** A point that did outlive its delete stays until that is sent again.

**Test,** which was an expected failure: `test_a_point_that_was_appended_after_its_late_delete_outlives_an_upgrade`.
