# H14: disks filled themselves to the last byte

**How it showed.** Three servers with disks of 190, 190 and 150 MiB took upserts until those were refused. Two disks then had no free byte.
Deletes were refused for good, though the third server had 114 MiB free.

**Causes.** Only a checkpoint makes room, by cutting the log or dropping garbage, and it first needs some.
1. The reserve of a small disk, 16 MiB, was less than what checkpoints had yet to write.
2. A checkpoint that was due to merge segments failed if the merge did not fit. So the log was never cut, and took the rest. A segment can be
   larger than any reserve.
3. One full disk stops no upserts, so such a follower went on to its last byte. It then fell behind, and a full disk fetched no snapshot.

**Fix.**
1. The default reserve is at least half a log and one log file, up to a quarter of the disk.
2. A checkpoint merges only the segments and layers that fit in three quarters of the free room. It tries the other segments again every 3 s.
3. Below half its reserve, a server ignores the entries of each group whose majority is serving and has room without it. It fetches a
   snapshot that fits and is smaller than what it has, so it catches up once enough has been deleted.

**What a review found.** At first the third fix ignored every entry, even a new leader's empty one. A server that restarted below half its
reserve then never became ready, though nothing was being written. It now takes entries for an eighth of its free room before it stops
(`a_server_that_restarts_far_below_its_reserve_catches_up_and_outlasts_changes_of_leader`). It also counts only on servers that vote.
Such a server is given no leases either, so it had always been ready for a few seconds at most, and only if its first lease came before its
peers heard of its disk. That stopped a rolling restart. It is now ready while it votes and keeps up with its leaders.

**Limits.** Garbage is dropped only once the rest of its segment fits. A follower that has fallen behind stays so, with a warning, until the
partition's live data fits in what it kept free, or it is given room. Meanwhile the partition needs both of its other servers.

**Tests.** `a_disk_with_no_room_to_rewrite_a_segment_keeps_its_log_short_and_rewrites_it_later` and
`a_follower_with_a_small_disk_keeps_its_last_room_and_catches_up_after_deletes`. The default reserve has none.

**Cost.** A disk of under about 7 GB may refuse upserts earlier, by up to 128 MiB. A full follower falls behind half a reserve sooner. A replica
with a merge put off writes a small checkpoint every 3 s. No format changed.
