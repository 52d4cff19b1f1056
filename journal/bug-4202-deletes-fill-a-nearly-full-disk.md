# Bug 4202: deletes of points with several vectors fill a nearly full disk

**Found by** an independent test of the fix of [bug 902](bug-902-searches-of-different-graphs.md), with which it came. fcdde5a4 passes.

**Symptom.** Points with two dense vectors and payloads of 30 KB were loaded until upserts were refused. The second call of 1,000 deletes used up the disk. Checkpoints then failed, and every delete was refused, even after a restart.

**Cause.** A sibling marks its copy by logging and storing the whole record again. That is admitted as a delete is, so it may use the reserve (`leader/directory_owner/payloads.rs`).

**Fix.** A mark is admitted as any change is. A delete asks for none while any disk is full, or for two minutes afterwards, so it writes what it did before.

**Cost.** For such deletes, bugs 902 and 1101 are back: until one is saved, a search by a later vector can return a point that a count, or a repeated delete by filter, has shown to be gone.
A mark that is kept beside the record, as a provisional one is, would end that. It needs the engine to look it up, and was not built.

**Test,** which was an expected failure: `test_a_nearly_full_disk_takes_deletes_of_points_with_several_vectors`. Its filler raced with checkpoints, which often left no byte free before the first delete, also on a build without marks. It now holds 16 MiB free until that is steady.
