# Bugs 1301, 1302, 1304, 1305, 1309: a restore was public before it was whole

**Found by** an independent test of the operator's tools. The half-filled collection was also a known issue, part of 902.

**How it showed.** Beside a running application, a restore of named vectors undid all 100 saved upserts and 99 or 100 of 100 deletes, and exited 0 (1305).
It took over a collection that was created meanwhile, and deleted it on Ctrl-C (1304). If it failed, half a collection stayed and gave full replies (1301, 1309).
After any restore, a feed's old upserts brought back 194 of 200 deleted ids (1302).

**Cause.** Only the rows of a plain collection were written while its name was reserved. Graves, and all points of other collections, went to a public
collection, which the tool deleted again if it lived and had the right.

**Fix.** Every new collection takes one path (`trellis/src/staging.rs`): reserve, fill, bury, declare, publish. The import's call stays open throughout, and its server
holds the name, as it always did for a bulk build. So whatever goes away, the existing rules abort the import. The tool's own clean-up is gone.

- A bulk build now waits before publishing, while the tool sends the graves. That needs no format.
- Other collections begin with `CreateHidden`. They are in service, so they grow and sync their siblings like any other, but their name stands for nothing until `Publish`.
- A lone sender begins again, at its next URL, when a server's failure ends an attempt. It knows its collection's id, so it can tell a lost reply from a failure.

| Option | Verdict |
|---|---|
| Give `Reserve` siblings | Growth, balancing, `AllowBare` and `Declare` all skip a reserved collection, and each would need a second rule. |
| Fill under another name, and add an alias | It needs no format. But the name could not be deleted like a collection's, and a killed tool leaves the other name behind. |
| In format 9, fill in public with inserts that yield to a point | It still undoes a saved delete that has no version. |
| Repeat an upsert whose outcome is unknown | Its first copy may take effect after publishing, and undo a write. The attempt is given up instead, and the next has a new id. |

**Cost.**
- In format 9, a restore or import that would create a collection with named, sparse or optional vectors is refused until the upgrade is finalized. So is a backup that has only graves.
- A backup with graves must be restored through an upgraded server. The tool tries its other URLs.
- If a partition's leader dies while it holds some of the upserts, the fill starts from the beginning. Before, the restore failed.

**Tests.** `test_a_restore_that_is_stopped_at_any_step_is_whole_or_absent` kills the tool, or its server, after each step, beside a writer. With fcdde5a4 it fails for
plain and for named collections. `test_an_earlier_releases_backups_and_exports_restore_during_and_after_an_upgrade` has formats 8 and 9.
