# Bug 1002: a versioned delete that a change had overtaken left its point for good

**Found by** an independent test of the write path.

**Symptom.** Upsert at version 1, change of price at 7, delete at 5. All three were saved, and gets and searches still returned the point. In the other order the change was `not_found` for ever, so the feed never ended.

**Cause.** The fix of [bug 760](bug-760-delete-between-a-change-and-a-merge.md) took a newer change as proof that an upsert was on its way.

**Fix.** [Existence is derived](stamps-as-a-tree.md): a point exists if its vector is newer than its delete. From format 10 newer members stay with the grave, and go with it through hand-overs, checkpoints and backups.
A point that the bug left has a whole stamp that is newer than its vector's. From format 10 a repeat of its delete takes it. [Nothing else does](bug-4201-an-upgrade-deletes-a-point-that-was-appended.md).

**Tests.** `test_a_late_delete_takes_the_point_and_keeps_newer_changes_for_its_upsert` fails on fcdde5a4. `any_order_of_a_feed_with_repeats_ends_as_in_order` tries 20,000 orders of random feeds, and the simulator's
feed now has nested paths, removals and changes of deleted points.

**Cost.** Format 10. Remains count twice against `--memory`. Until the upgrade is finalized, such a delete [still leaves its point](bug-3403-a-late-delete-dropped-newer-changes.md).
