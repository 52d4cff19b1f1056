# 509: a replica that could not checkpoint grew without bound

**Found by** a review of the known issues.

**How it showed.** With over 16 damaged segments, or a disk that took the log but no blobs, every checkpoint failed. The replica went on taking writes, which stayed in the log and in memory.

**Cause.** Writers were slowed only while a checkpoint was under way, and only by a leader.

**Fix.** Replicas whose last checkpoint failed may together leave half a log unsaved. Beyond that each reports itself as damaged, so that it hands its leadership over, and it soon stops taking entries.
One that must lead holds upserts back until they are refused. `trellis status` says so, and all resumes with the next checkpoint that succeeds. A damaged follower with a sound peer goes on,
because it can use that peer's checkpoint only if it keeps up.

**Rejected.** Sparing more than 16 segments only moves the limit, since there are 63 numbers for them. Reporting a full disk would stop the server's other collections, and its repair.

**What is left.** The refusal is worded as for overload. A leader still takes deletes.

**Tests.** `replicas_whose_checkpoints_fail_stop_their_logs_and_go_on_once_they_succeed`, and `a_replica_with_many_damaged_segments_does_not_keep_the_log_long`, which was an expected failure.
The first failed before the fix by the size of the log's files. It failed after it too, since a witness's empty batches take a page each, so it now counts the bytes that are not padding.
The script that first showed the bug on a real server passed both before and after this fix.

## A disk with no inodes

**Found by** an independent test of the core. A server of 160 MiB took 336 when its file system had free bytes but no inodes for over a minute.

**Cause,** by reading. Its log could begin no file, so it counted as full, which lifts the bound above. But a full disk's own bound goes by the free bytes, so it went on taking entries into memory.

**Fix.** A file system with no free inode has at most 1 MiB free. With a first version, which reported none, in the finder's script that server then peaked at 145 MiB (one run).

**What is left.** A quota that refuses writes while the file system reports room should do the same. That was not tried.

**Test.** `test_a_disk_counts_as_full_while_it_has_no_inodes`, which fails without the fix.

**A regression.** Reporting no free bytes refused deletes too, though they only append to the open log. A test of the fixes found that. The same test now deletes a point meanwhile.
Deletes still stop if the log needs a file that cannot be made.
