# Bug 5103: an import with versions erased a change that had none

**Found by** an independent test of [the fix of bug 3223](bug-3223-import-into-an-empty-collection.md). A snapshot was loaded beside its feed. The feed upserted an id at an older version, a moderator set `banned` with no version,
and the row then replaced the payload. 50 of 50 such changes were lost, and the import exited 0.

**Cause.** A row went by versions whenever its point's vector had one. But a change without a version leaves the stamps as they are, so they do not show that the point has anything else.
Qdrant's changes of payloads and vectors are such writes. The reverse lost data too: a versioned merge gives a version to the vector of a point that a plain upsert wrote.

**Fix,** in format 10. The directory's leader marks a write in the log as *mixing* if it builds on its point, and has a version where the point has none, or none where the point has one (`versions/rows.rs`).
Fills remember those ids as they do deleted ones, and their rows are stale. The mark does not depend on whether a fill has begun, so a write that is decided just before one begins is not missed.

| Option that lost | Why |
|---|---|
| Remember every id that is written without a version | An application that uses no versions would pay 80 bytes for each write, until ten minutes after the import. Its points have no stamps, which already keeps rows out. |
| A flag in the stamps | Every export, backup and client reads those, and only fills need it. |
| Judge the row as an append's is | That notices a removed member, but not a changed value or vector. |

**Cost.** Such a write's command is encoded twice, and takes 80 bytes while there is a fill. Neither was timed.

**Also.** An interrupted import advised `--append`, without saying that this overwrites what clients have written. It now says so.

**Test.** `a_fills_row_undoes_no_write_without_a_version_that_is_among_those_with_one`.
