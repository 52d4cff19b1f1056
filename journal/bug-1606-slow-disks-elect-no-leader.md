# 1606: slow disks never elected a leader

**Found by** an independent test of replication and storage.

**How it showed.** All three servers' syncs took 0.7 s, and writes were saved. Then the leader was paused, restarted or killed. No leader was elected in the 45 s watched.

**Cause.** The time-out of about a second began before the candidate's vote was synced. An election needs two syncs in a row, or four with notaries, and only the wait for notaries prolonged it. Nothing backed off.

**Fix** (`consensus/src/group/votes.rs`).

- The time-out also stands still while the replica's own vote is being synced, and while a candidate's majority lacks only voters whose heartbeats show a sync under way.
- A replica that waits like that grants no pre-vote. Without this, the first change alone still elected nobody: the third voter knew nothing of the wait, and began a new term each time that a leader was about to win.
- An election is prolonged by 3 s at most, as before. If it uses that up, the next gets 12 s, and then 30 s. The longer wait holds only while some disk is slow, and no voter has returned. At first it held on quick disks too, where a candidate then waited 30 s for the vote of a server that had restarted.

**A second cause.** If the leader had died, its successor's writes all ended unknown or were refused, though they were applied. Beside a dead replica, a disk counts as hung after 1 s, and that was measured by the wait
of the log's oldest batch. A batch also waits for the sync ahead of it, so syncs of over 0.5 s passed for a hang. A disk has now hung only if no sync has ended for that long (`DiskProgress`).

**Rejected.** To add the disks' recent waits to the time-out. Idle disks have none, so the first election after a quiet time would always fail. To back off after every failed election would slow those that fail for a lost packet.

**Cost.** None on quick disks, where no vote is unsynced for more than a tick. A split vote beside a voter whose disk has just stalled can take 3 s longer.

**Tests.** `a_leader_is_elected_however_slow_all_disks_are`, with syncs of 0.3 to 2 s, and `a_disk_that_finishes_a_sync_every_second_has_not_hung`.

**A voter's return.** On quick disks, an election that waited for notaries went on waiting after a missing voter had returned, although an election with all voters needs none. Service resumed
up to 3.9 s after the return, depending on the moment, and `a_group_with_all_of_its_voters_elects_and_saves_without_any_notary` came to hit such a moment. The return now ends that wait.

## Writes that ended unknown (in part)
With a replica dead, an entry needs a sync, a notary's sync and a sync of its commit index. An insert has two entries, and so five syncs in a row, or six between two partitions. That fits in 5 s at 0.7 s each.
But the disks are never idle, and each step came a few milliseconds after the next sync had begun, so most took two. A disk whose last two syncs took over 100 ms now waits for a part of that time before it begins the next.

| Of 19 inserts, in virtual time, how many ended unknown | No wait | 1/32 | 1/16 | **1/8** |
|---|--:|--:|--:|--:|
| Syncs of 0.7 s | 11 | 3 | 4 | **0** |
| Syncs of 0.8 s | 15 | 11 | 14 | **10** |

**This only moves the edge,** and disks whose syncs vary will gain less, since they do not stay in step. It costs a lone sync on such a disk an eighth more, and quick disks nothing.

**What is left (open).** An overwrite between partitions has six entries, which no schedule fits in 5 s on such disks. To wait longer would break the promise of an outcome within 5 s, and clients' time-outs.
To refuse such writes would make them known, but stop service that now goes on. Each of the three syncs guards against an old disk, so none was removed.

**Tests.** `two_very_slow_disks_save_inserts_in_time_beside_a_dead_server`, and `known_issue_1606_*`.
