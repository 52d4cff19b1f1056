# Bug 3451: a count missed points just after a long outage

**Found** by reading the fix of [bug 3005](bug-3005-scan-on-a-lagging-replica.md), and then shown on five servers at the first try.

**Symptom.** Two servers were paused beside deletes, for 45 s, and points were inserted meanwhile. As they woke, counts gave 7,533 and 7,538 of 7,542. With a pause of 8 s all were right.
Facets, ordered scrolls and sparse searches use the same scan.

**Cause.** A scan leaves out the old and new vertices of each write that finishes while it runs, and gets those ids instead. A write that had begun earlier may have removed its vertex long before. Once its
directory has been excused, that slot is freed and used again, so the scan left out another point.

**Fix.** As a scan begins, directories report the old vertices of their unfinished writes. Before selecting, each server looks at those that it has, and reports any that another id has by now. Those are not left out.
A slot that is used again later belongs to a write that runs beside the scan, which the watch covers.

The simpler fix is to wait for those writes before selecting. It would add a second wait for writes to every count and sparse search (bug 1104).

**A bug in the fix (4121).** CI found facets that counted about 20 points twice beside overwrites, as half of all did on freshly imported data. The ids were read by `RecordHandle::read_all`, which reads each block once,
and told blocks apart by their segment's number. Replicas share those numbers, and this was its first caller with several. So a point's own slot seemed to have another id, and the point was counted there as well as by its get.
`read_all` now tells segments apart. The test of this bug had only deletes, and no slot that was still its owner's. `test_points_that_move_meanwhile_count_and_come_once` shows it, as does `records_of_several_replicas_can_be_read_together`.

**Cost.** No wait, and no round trip. A scan reads the id of each vertex that is about to be removed. A server of fcdde5a4 does not take part, so the bug remains while one runs.

**Test.** `test_a_count_has_the_points_in_slots_whose_deletes_are_recorded_late`.
