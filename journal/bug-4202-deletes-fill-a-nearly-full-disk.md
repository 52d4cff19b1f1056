# Bug 4202: deletes of points with several vectors fill a nearly full disk (open)

**Found by** an independent test of the fix of [bug 902](bug-902-searches-of-different-graphs.md), with which it came. fcdde5a4 passes.

**Symptom.** Points with two dense vectors and payloads of 30 KB were loaded until upserts were refused. The second call of 1,000 deletes used up the disk. Checkpoints then failed, and every delete was refused, even after a restart.

**Cause.** A sibling marks its copy by logging and storing the whole record again. That is admitted as a delete is, so it may use the reserve (`leader/directory_owner/payloads.rs`).

**No fix has been tried.** A mark could be logged without its record, or wait for room.

**Test,** expected to fail: `test_a_nearly_full_disk_takes_deletes_of_points_with_several_vectors`.
