# Bugs 2304, 2305 and 2310: a damaged survivor could not be mended

**Found by** an independent test that followed docs/recovery.md with one bad block on the only survivor.

**Symptoms.** A bad block in a second graph locked its ids for good (2304). In the first graph, versioned upserts and deletes were refused as overload for ever (2305). `check` printed nothing for many minutes (2310).

**Cause.** Those writes first fetch the record, and a directory was never told that the read had failed. `check` waited for a repair that no replica could give.

**Fix.** A replica answers `Unfetched` (`directory_owner/damage.rs`). A sibling's copy is then written again from the head, and [matching](bug-902-1312-1313-revived-graphs-differ.md) does that for all of them after a revival.
On the only survivor of a revival, an upsert or a delete of any version replaces the point, whose versions are lost with it. Any other write that needs the record is refused with the true reason.
`check` fails once a partition's only serving replica has been damaged for five seconds.

**Tests.** `a_bad_block_of_a_sibling_is_mended_from_the_head`, `versioned_writes_replace_the_points_of_a_bad_block` and `test_a_check_reports_a_survivors_bad_record_at_once`.

**Cost.** The answer needs format 10. A late write can replace an unreadable point that was newer, which a revival already allows for the writes that it loses.
