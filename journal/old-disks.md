# Old and empty disks

**Problem.** Raft assumes that a server remembers what it promised. One that comes back empty, or from a backup, can
vote twice, or form a majority with a replica that missed a saved write and so erase it. It must be kept out with no
operator. Yet a restart of every server, or of a bare majority, must resume by itself.

**Since then** the time-outs below have gone, because they lost saved writes: see [L1](bug-L1-old-disk.md). [notaries.md](notaries.md) has the present rule for whom
a restart waits for, and what is assumed. This page keeps the reasoning that led there.

## An empty disk needs no detection
Every log begins with a random number, its **incarnation**, and a group's membership names the incarnation of each member's server.
A wiped server has a new incarnation, so it is not the member that it was, and no message, snapshot or repeated "create" can
make it so. It answers "lost", and the leader swaps that member for a learner with a new id in one entry. Within an incarnation,
a replica that was given up leaves a tombstone, to the same effect. A log with damage in the middle counts as empty.

## An old disk needs a witness
Nothing on an old disk shows that it is old. So every packet carries two positions in the sender's log: where this boot
started, and how far it is synced now. Peers remember the furthest. A new boot that started behind that is ignored, and
told so. It then begins a new incarnation, which makes it the case above.

| Question | Choice | Why not otherwise |
|---|---|---|
| Compare what? | Where the boot *started* | Its present position soon overtakes the remembered one, and a late witness would see nothing wrong. |
| What moves the position? | Batches with Raft state | If recording a peer's position moved one's own, idle servers would sync for ever. They sync nothing. |
| When do witnesses save? | With every batch, and once a second. An entry that some voter lacks settles only when the leader has saved what it knows of its followers, and a follower what it knows of the leader. | Waiting for that before every write would cost each a further sync. An entry that is on all three disks survives one's going back anyway. |
| Who else? | Such an entry also waits for one of two **outside witnesses**, servers outside the group, to save the positions of the leader and its followers. After 0.1 to 0.2 s it does without. | Heartbeats tell them too, but are saved up to a second later, and a power cut may come first. To wait with no limit would make a write depend on servers that it does not use. |
| Whom to wait for after a restart? | Until L1: every known server, or 0.8 s after the first has answered, or 30 s if most of the cluster is silent | Waiting for all lets one dead server keep a majority down. With most servers down, so are most partitions, and the rest may merely be slower to boot. |

The wait starts at the first answer, not at the start, so a server that comes up cut off does not sit it out alone.
With all servers up it takes one round trip. Bare majority or not, writes resume within 2 s of a restart of all
(`a_power_cut_to_all_loses_nothing_and_a_bare_majority_resumes`).

The third row is not a nicety. With that rule taken out,
`the_leader_is_a_witness_even_after_a_power_cut_straight_after_the_write` loses a settled write.

## An entry that is committed but not settled
It has no witness yet, and nobody has been told that it is saved. But replicas have applied it, and until [W1](bug-W1-unsettled-outbox.md) its outbox messages may have left.
In one seed of 6,000 a volume went back by 70 ms, just before a power cut to all. The leader had not synced the entry
itself, and the two elected it again while the third replica, which had applied the entry, was up. The log forked.

So in the first election after a restart the longest log wins (the *vote guard*). Heartbeats say where each log
ends, and for up to a second a restarted voter backs nobody who is behind a voter that is up. That needs no witness at all.

The first version waited for the voters of its checkpoint, of which some had since been removed. When the second was over two
stood at once and split the vote, so a few seeds in some thousands had no leader by the end of the grace.

The guard could not save such an entry if its other holder stays away for that second. Seed 2168 of `a_volume_that_goes_back_and_forth_…` shows this: a leader is
rolled back in the instant in which it commits, before anyone has heard of that step. No saved write is lost, but a search may have seen
the entry. That was [L16](bug-L16-unsettled-entry.md). Since its fix a committed entry has witnesses too, and the guard mattered only for what an
older build committed. It was deleted with format 7, beside which no older build runs.

## A copy is known for a copy
The time-out was at first the only rule, and the audit's `old-unwitnessed` fault showed its price. One replica is down, a
second is restored from a copy, and the two run for a few seconds before the third returns. They elect a leader and fork
the log: with one bad disk, 5 of 21 partitions stayed down for good.

No bytes in the directory can tell, but the file system can. The log records the inode and change time of a file that
is never touched, and no tool can give a copy those. A server that finds them different waits, with no time-out, for
every server that shares a group with it, and only then records the new ones. The wait is for the whole server, which is
simpler than one for each group. Its price is that a directory that was honestly moved needs all its partners up, once.

## Why the window cannot be closed
A, B and C hold a partition. Take two runs, in each of which B and C start at the end, and hear only each other.

| | Honest | Rolled back |
|---|---|---|
| At one moment | All three lose power. | C loses power, and B's volume is copied. |
| Then | Nothing happens. | A and B save a write, and lose power. B's volume is put back. |

The disks of B and C hold the same bytes in both, and both hear the same. So they do the same. Promise 8 has them serve in
the first run, and promise 1 forbids it in the second. A clock does not help, since the first run may have been down for as long.
Any rule must therefore give up one of three things:

| Give up | As by | Why not, or how far |
|---|---|---|
| Writes with a replica down | Acknowledging only on three | That is promise 8 for every single failure. With three up, a write already waits for all, since each holds a lease. |
| Resuming with a bare majority | Waiting for A | A may be dead for good. We do wait, for ever, when the directory is known to be a copy, and for 30 s when most of the cluster is silent. With three servers that never applies, and promise 7 allows only the 2 s of grace. |
| That B and C hear nobody who knows | More witnesses | It needs a fourth server. With one, it is built: the outside witnesses above. |

So what is left needs a volume that is rolled back, a third replica that had missed a write, the second replica away, *and*
every outside witness that heard of the write away too.

## The setting that closes it: `require_witness`
The table's second row is a choice that an operator can make: give up resuming with a bare majority. With the setting on, a restarted
server waits for its witnesses with no time-out (`node/src/member/witnesses.rs`).

| Whom to wait for | Why not, or why |
|---|---|
| Any one other server | The third replica is one, and it knows nothing. |
| The servers that share a group with it, as a copied directory does | An old disk has an old list. If the group has since gone from {A, B, C} to {B, D, E}, B asks A and C, and then votes for E while D has the write. |
| The servers that the metadata places any replica on | A placement is only a wish. A dead server leaves it at once, and is still a voter with the only other copy of a write. |
| **Every server that has not been removed** | Chosen. A server is removed only when every group has been seen to do without it. |

**A disk from before the setting** says that it is off. So the header of every message says whether the sender has it on, and
a restarted server that sees this is not admitted until it has metadata as new as the sender's. That also tells it of servers that
joined after its disk was copied. It works only if the peer that it hears has the setting, so turning it on is acknowledged
only when every server has saved it. Waiting for *any* newer metadata would have needed no flag, but would have slowed every restart.
It at first waited for the highest version that it had ever heard of. In one seed of 3,000 that came in a late message from the very server whose volume had then been rolled
back. Nobody had the version any more, and the metadata needed the waiting server's vote to commit it again. Now each peer's latest message counts.

**The price** is that a server which restarts while another is down stays down with it: see
[operations.md](../docs/recovery.md#when-a-server-waits-for-a-witness). The way out had to work with no majority, so it is a flag of the
waiting server, `--without-witness`. Draining the dead server was expected to be one too, and a test showed that it is not. A drain ends only when every
group is whole, which needs the waiting server. To stop waiting as soon as a drain *begins* would be unsafe, since healthy servers are drained too.

**In the simulator** a fifth of the seeds have the setting, and about two in five of those begin with the fault of the table above
(`sim/src/nemesis/rollback.rs`). Its two tests force that fault on six seeds. Run once with seeds 0 to 299, **277 gave wrong answers without the setting**, two never
recovered and 21 passed. **With it, all 300 passed.**

**A hole that this work found** was there by default too. A waiting server still wrote checkpoints and founded replicas, which advanced its position. After a
second restart it started beyond what its witnesses remembered, and they vouched for it. Its position now stands still until it is admitted.
Without that, `an_old_disk_is_still_recognised_after_it_has_been_written_to_while_it_waited` loses a settled write.

What is left is a volume from when the cluster had one server. If it hears nobody, only [its `join` list](bug-L1-old-disk.md#a-disk-from-a-cluster-of-one) tells it from that server's honest disk.

## When it happens anyway
B and C elect a leader, and the log forks. It used to be silent: A either turned every append down for ever, or took entries
on top of different ones, because B had forgotten its vote and the same term had had two leaders.

Now an append carries a checksum of the entry before it, and a replica that is contradicted falls silent and says so in
`status` (`consensus/src/group/fork.rs`). A server that is told of its old disk after it has taken part logs an error.

| Then | |
|---|---|
| The later history wins, as in Raft | Not built. It destroys the only copy of saved writes, and other partitions have acted on those. |
| The earlier one wins | Not built. The fork may have run for days. |
| **Both are kept, and an operator chooses** | With `--revive`, the replicas that are left become the only voters ([L3](bug-L3-revival-during-a-rebuild.md)). The others can never vote again, so there is no second leader. |

`two_histories_are_reported_and_kept_until_an_operator_revives_one` plays it through, for either choice.

## Exactly what is assumed
1. A sync that succeeded is durable, unless the whole directory is emptied or replaced by an earlier copy of itself.
2. One data directory is not run by two processes at once. The seed of each boot is fresh randomness.
3. When a server starts from an old copy that kept that file's identity, such as a volume's snapshot,
   **at least one server that heard from it after the copy was made answers it
   before its wait is over.** Every server of the cluster hears from it at least twice a second,
   and the leader of each of its groups hears of every entry that it acknowledges.

Since L1, 3 is enforced and not assumed. Before, if 3 failed, a saved write was lost only if, besides, the group's third replica had missed it. A witness that turns up later is still believed, unless the server has been restarted again meanwhile.

## Limits
- A group whose majority is wiped or old stays down until an operator revives it.
- A fork used to go unseen if A was sent a snapshot, or did not know its last entry to be committed. [L1](bug-L1-old-disk.md) mends both.
- Partitions that did not fork may have taken outbox messages from the history that is given up. `trellis check` shows the damage, and
  nothing repairs it but an export and an import.
- So restoring *all* servers from backups taken at different moments takes the cluster down, since each finds the others
  old. Copy the directories while the cluster is stopped.
- Damage to the log's very last batch looks like a torn write. If the batch had been acknowledged, this check catches it.
