# Bug 4202: deletes of points with several vectors fill a nearly full disk

**Found by** an independent test of the fix of [bug 902](bug-902-searches-of-different-graphs.md), with which it came. fcdde5a4 passes.

**Symptom.** Points with two dense vectors and payloads of 30 KB were loaded until upserts were refused. The second call of 1,000 deletes used up the disk. Checkpoints then failed, and every delete was refused, even after a restart.

**Cause.** A sibling marks its copy by logging and storing the whole record again. That is admitted as a delete is, so it may use the reserve (`leader/directory_owner/payloads.rs`).

**A first fix** left out the marks while any disk was full, and for two minutes afterwards, if a point's payload and later vectors passed 1 KiB. Leaving out all had failed the simulator's race of peeks on its second seed.
For such deletes, which include any with a later vector of 256 floats, bugs 902 and 1101 were back: a search by a later vector could return a point that a count had shown to be gone.

**Fix.** A mark carries no record. The log has only the id, the address and a new revision, and the replica keeps that beside the record, in RAM and in its checkpoints' small state (`store/src/records/doubts.rs`).
Whoever locates the record gets it with that revision and the doubted bit, exactly as the rewrite left it. So the directory, syncs, reassignments and searches work as before, and every delete has its marks again.
The directory no longer fetches a record to mark it, and the rules for scarce disks and for [large marks](bug-510-nearly-full.md) are gone.
The simulator found one reader that went round the mark: `check` summed the stored revisions, and so reported an id as unlisted.

| Option that lost, by reasoning | Why |
|---|---|
| A mark with no new revision | A fetch needs no lease, because a revision's record never changes. A reassignment could get the unmarked record from a replica that is behind, and move the point without its mark. |
| Look the mark up when a hit is ranked | The delete may have cleared it since the record was located. So a record's handle takes the mark along. |
| A mark that drops the payload | Filters would miss the point, for good if the write were then refused. |
| Delete from the siblings first | The head may yet refuse the delete. |

**Cost.** Each record that a search locates takes a look in a map that is usually empty, and its handle has 8 bytes more. That was not timed. A mark whose write never begins stays in RAM until its id's next.

**Test,** which was an expected failure: `test_a_nearly_full_disk_takes_deletes_of_points_with_several_vectors`. Its filler raced with checkpoints, which was itself [bug 4161](bug-4161-checkpoints-take-the-last-room.md).
Until that was mended, the test had a gentler filler, and could end as an expected failure. It has its first filler again, and also runs with 4 MiB free. Both fail if deletes are made to ask for marks again.
`test_no_search_returns_a_point_that_another_has_shown_deleted_after_a_full_disk` was an expected failure for large points. `deletes_of_large_points_with_two_vectors_write_no_record_again` counts the bytes, and
`a_mark_shows_in_every_read_of_its_record_and_is_never_saved_with_it` covers the store.
