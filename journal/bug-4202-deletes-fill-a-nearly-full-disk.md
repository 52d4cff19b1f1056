# Bug 4202: deletes of points with several vectors fill a nearly full disk

**Found by** an independent test of the fix of [bug 902](bug-902-searches-of-different-graphs.md), with which it came. fcdde5a4 passes.

**Symptom.** Points with two dense vectors and payloads of 30 KB were loaded until upserts were refused. The second call of 1,000 deletes used up the disk. Checkpoints then failed, and every delete was refused, even after a restart.

**Cause.** A sibling marks its copy by logging and storing the whole record again. That is admitted as a delete is, so it may use the reserve (`leader/directory_owner/payloads.rs`).

**Fix.** While any disk is full, and for two minutes afterwards, a delete asks for no marks if its point's payload and later vectors pass 1 KiB. It then writes what it did before.
A first form left out the marks of all deletes, and the simulator's race of peeks showed the result on its second seed. Its points are small, so it does not show what is left.

**Cost.** For such deletes, which include any with a later vector of 256 floats, bugs 902 and 1101 are back: until one is saved, a search by a later vector can return a point that a count, or a repeated delete by filter, has shown to be gone.
A mark that is kept beside the record, as a provisional one is, would end that. It needs the engine to look it up, and was not built.

**Test,** which was an expected failure: `test_a_nearly_full_disk_takes_deletes_of_points_with_several_vectors`. Its filler raced with checkpoints, which was itself [bug 4161](bug-4161-checkpoints-take-the-last-room.md).
Until that was mended, the test had a gentler filler, and could end as an expected failure. It has its first filler again, and also runs with 4 MiB free. Both fail if deletes are made to ask for marks again.
`test_no_search_returns_a_point_that_another_has_shown_deleted_after_a_full_disk` passes for small points, and is an expected failure for large ones.
