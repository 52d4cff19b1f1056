# Old and empty disks

**Problem.** Raft assumes that a server remembers what it promised. One that comes back empty, or from a backup, can
vote twice, or form a majority with a replica that missed a saved write and so erase it. It must be kept out with no
operator. Yet a restart of every server, or of a bare majority, must resume by itself.

## An empty disk needs no detection
Every log begins with a random number, its **life**, and a group's membership names the life of each member's server.
A wiped server has a new life, so it is not the member that it was, and no message, snapshot or repeated "create" can
make it so. It answers "lost", and the leader swaps that member for a learner with a new id in one entry. Within a life,
a replica that was given up leaves a tombstone, to the same effect. A log with damage in the middle counts as empty.

## An old disk needs a witness
Nothing on an old disk shows that it is old. So every packet carries two positions in the sender's log: where this run
started, and how far it is synced now. Peers remember the furthest. A new run that started behind that is ignored, and
told so. It then begins a new life, which makes it the case above.

| Question | Choice | Why not otherwise |
|---|---|---|
| Compare what? | Where the run *started* | Its present position soon overtakes the remembered one, and a late witness would see nothing wrong. |
| What moves the position? | Batches with Raft state | If recording a peer's position moved one's own, idle servers would sync for ever. They sync nothing. |
| When do witnesses save? | With every batch, and once a second. An entry that some voter lacks settles only when the leader has saved what it knows of its followers, and a follower what it knows of the leader. | Waiting for that before every write would cost each a further sync. An entry that is on all three disks survives one's going back anyway. |
| Whom to wait for after a restart? | Every known server, or 0.8 s after the first has answered | Waiting for all lets one dead server keep a majority down. Waiting for a majority of the cluster makes every partition depend on servers that it does not use. |

The wait starts at the first answer, not at the start, so a server that comes up cut off does not sit it out alone.
With all servers up it takes one round trip. Bare majority or not, writes resume within 2 s of a restart of all
(`a_power_cut_to_all_loses_nothing_and_a_bare_majority_resumes`).

The third row is not a nicety. With that rule taken out,
`the_leader_is_a_witness_even_after_a_power_cut_straight_after_the_write` loses a settled write.

## A copy is known for a copy
The time-out was at first the only rule, and the audit's `old-unwitnessed` fault showed its price. One replica is down, a
second is restored from a copy, and the two run for a few seconds before the third returns. They elect a leader and fork
the log: with one bad disk, 5 of 21 partitions stayed down for good.

No bytes in the directory can tell, but the file system can. The log records the inode and change time of a file that
is never touched, and no tool can give a copy those. A server that finds them different waits, with no time-out, for
every server that shares a group with it, and only then records the new ones. The wait is for the whole server, which is
simpler than one for each group. Its price is that a directory that was honestly moved needs all its partners up, once.

## Exactly what is assumed
1. A sync that succeeded is durable, unless the whole directory is emptied or replaced by an earlier copy of itself.
2. One data directory is not run by two processes at once. The seed of each run is fresh randomness.
3. When a server starts from an old copy that kept that file's identity, such as a volume's snapshot,
   **at least one server that heard from it after the copy was made answers it
   within 0.8 s of the first answer that it gets.** Every server of the cluster hears from it at least twice a second,
   and the leader of each of its groups hears of every entry that it acknowledges.

If 3 fails, a saved write is lost only if, besides, the group's third replica had missed it. That takes a replica that
was down, then an old disk on the second, while the first and every other witness is away: a majority lost at once. No
protocol can do better and still resume, since the two that are left see exactly what they would after an honest
restart. A witness that turns up later is still believed, unless the server has been restarted again meanwhile.

## Limits
- A group whose majority is wiped or old stays down. There is no command to force it up from the remaining replica.
- So restoring *all* servers from backups taken at different moments takes the cluster down, since each finds the others
  old. Copy the directories while the cluster is stopped.
- Damage to the log's very last batch looks like a torn write. If the batch had been acknowledged, this check catches it.
