# Bug 3403: in format 9, a late delete dropped the changes that had overtaken it

**Found** while [stamps were redesigned](stamps-as-a-tree.md), by reasoning. It came with the fix of [bug 1002](bug-1002-late-delete-left-the-point.md), so fcdde5a4 does not have it.

**Symptom.** An upsert at 1, a change at 7, a delete at 5 and an upsert at 6 were all saved, and the point lacked the change for good.

**Cause.** In format 9 a grave is only a version, and the fix of 1002 deleted the point in any format.

**Fix.** Format 9 has one place for those members, the point's record. So until format 10 such a delete takes only the older members, as on fcdde5a4.

| Option | Verdict |
|---|---|
| Delete, and drop the members | The bug. The loss is silent, and lasts. |
| Refuse the delete until its upsert comes or the upgrade is finalized | Nothing is wrong, but a consumer that sends deletes and upserts in order waits for an upsert that is behind it, for as long as the format is held. fcdde5a4 never did that. |
| **Keep the point for its members** | Chosen. A leader of fcdde5a4 does so anyway during the upgrade. The upsert at 6 mends it, and so does a repeat of the delete in format 10. |

**Cost.** Bug 1002 remains for deletes that come before the upgrade is finalized.

**Tests.** `in_format_9_a_delete_keeps_the_changes_that_overtook_it`, and `in_format_9_so_does_any_that_changes_no_deleted_point`, which tries 20,000 orders of random feeds. Its former version left out either deletes or changes.
