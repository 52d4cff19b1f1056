# H1: one stuck group kept the whole log

**How it showed.** Two servers of five died during a write. The survivor's log then grew with every write to its other
partitions, until the disk was full. It stayed full after the two returned. A restart took 1,293 MiB with `--memory 256MiB`.

**Cause.** All groups share one log, which is cut at the oldest entry that no checkpoint covers. An uncommitted entry can never
be covered, and a replica that has halted takes no checkpoint. The log was cut only after so many bytes had been written, and a
full disk refuses writes. A start gathered every record in memory before it looked at any.

**Fix.**
- Entries that are a whole log old, and that no checkpoint can cover, are written again (`consensus/src/group/relog.rs`). So are
  entries that are two logs old for any reason, such as damage that stops checkpoints. Recovery has always let later entries
  replace earlier ones, so older builds read such a log. Entries that are no longer in memory are read back from the disk,
  unless their replica only waits for its checkpoint.
- A start holds one file at a time, and hands each record on (`Log::open_with`).
- While its disk is short of room, a server asks for checkpoints of all but the newest sixteenth of a log, cuts the log as soon
  as that helps, and removes all spare files but one.
- A server whose disk counts as full tells its peers whether it still has 1 MiB free, and deletes are accepted while it has.
- A later review found that one bad block that nobody could repair, as on a lone server, still stopped every checkpoint, so that
  the log grew with each write. A replica that knows of its damage now leaves a bad segment or table as it is, and saves the rest.
- On the way: a replica that halted between receiving entries and logging them went on restating a commit index beyond its log,
  which the next start took for damage.

**Limits.** A replica that cannot take checkpoints even so (it has over 16 bad segments, or cannot write) and *still receives*
writes needs its own entries. Once those exceed the log's
target size (or 16 MiB, if that is more) they are not written again, and the log grows until the replica is repaired. A disk
that another program fills to the last byte cannot record that its log is shorter, until something is removed. Trellis no longer does
that to itself ([H14](bug-H14-last-byte.md)).

**Tests.** `node/tests/scenarios/long_logs.rs`, and
`a_replica_that_halts_before_it_has_logged_committed_entries_leaves_a_sound_log`. No test measures a start's memory.

**Twenty minutes on real processes,** at 28a1cac. Five servers of 128 MiB held 60,000 vectors of 128 dimensions. Two were killed, which lost
5 of the 20 partitions, and 280 overwrites and deletes a second were saved elsewhere.

| After | Disk of each survivor | Resident memory | Tombstones |
|---|---|---|---|
| 30 s | 78 to 80 MiB | 69 to 72 MiB | 9,281 |
| 3.5 minutes | 110 to 115 MiB | 76 to 80 MiB | 1,103 |
| 10 minutes | 101 to 108 MiB | 81 to 85 MiB | 1,077 |
| 20 minutes | 101 to 107 MiB | 81 to 84 MiB | 998 |

Each survivor then restarted within 68 MiB, still under writes. Once the two were back, `check` found nothing wrong, and every id read back
as its last saved write, or as one whose outcome was unknown.

## Cost
A stuck replica's entries are written once more for each log's worth of other writes. For a halted one the log may also be read
once more in that time. A server that has been short of room must zero new log files, and has taken early checkpoints. A replica
with a bad table keeps all later changes of its directory in RAM, and saves them with each checkpoint. None of this was timed.
Deletes on a full disk need a new field in heartbeats, and so format 4.
