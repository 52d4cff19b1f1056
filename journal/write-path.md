# The write path

**Problem.** A delete names only an id, and an overwrite may move a vector to another partition. So a write involves
up to three Raft groups, and must still act on one linearizable register, take effect at most once, and be refused only
when that is certain. Back-edges and reclaiming cross partitions too. All of it shares its cores with searches.

## One mechanism between partitions
These options were weighed, and only the last was built.

| Option | Why not, or why |
|---|---|
| Two-phase commit | Locks and a recovery protocol, for writes that can never need to abort once begun |
| Idempotent calls, each with its own rule for repeats | A late `Put` must not revive a deleted id, so the owner would have to remember every id that it ever dropped |
| **Numbered messages, applied exactly once and in order** | One rule for every kind of message, and two counters for each pair of partitions |

A message is enqueued by *applying* a command, so no leader has anything to remember: its successor sends what is in the
outboxes. Order does the rest. A back-edge to a vertex is always ahead of the message that condemns it. The price is that
a client's message can queue behind others, so back-edges to a partition that is 8,192 messages behind are dropped.

An insert or a delete takes two commits, the intent and the delivery. The client is answered on the ack, and
recording that rides in a later entry. An overwrite takes four, or six if it changes partition
([overwrites.md](overwrites.md)). A delete of an absent id, and a get, take none.

## Smaller choices
- **The ticket is in the intent**, so whichever leader finishes a write answers its gateway. A deposed leader that sees
  another entry applied at its proposal's index says "not taken", the one answer after which a gateway sends again.
- **The directory is one sorted file**, rewritten at each checkpoint, rather than an embedded LSM tree. At 24 bytes an id it is a
  sixth of the graph that the checkpoint rewrites anyway, a lookup is one read, and a snapshot stays a list of files. Only
  the leader reads it: the intent carries the old directory entry.
- **Of repeated ids in a batch only the last is sent.** Sent in turn, an earlier one that ended unknown could land after
  a later one that was saved.
- **Writers are held at the gateway**, on word from the congested leader. Slowing the outboxes instead would act after
  the intent, when a write can no longer be refused, and would turn overload into unknowns.
- **`check` needs no log entry.** Once a collection has drained, replicas with the same count of entries must be equal, and
  a count that moves starts the check again. Only a bit for each slot travels. It fails if writes never pause.

## Measured
All on 10 servers of one search thread and 40 partitions, on a 32-core host that other work kept at a load average of 70 to 150.
That spoils every latency, but not the answers.

- **Freshness.** `trellis bench freshness --rounds 100k --rate 1k --deadline-ms 1000` on 200,000 vectors: no search missed a saved
  vector or returned a stale one. No round was given up, two steps were repeated, and `check` was clean.
- **Killing every server** under inserts, overwrites and deletes, three times over, is a test
  (`crates/trellis/tests/processes/writes.rs`, on 5 servers). It reads every id back.
- **Faults in virtual time.** The crate's own test of lost messages, crashes and changes of leader passed 160 more seeds than
  the 8 that it keeps. With acks sent before their entry has settled, `every_replica_shows_a_write_by_the_time_that_it_is_saved` fails.
- **Where the CPU goes** while a collection is being replaced (`perf`): 54% on the control threads, much of it adding back-edges, which
  all three replicas then worked out for themselves; 40% in linking searches; 2% each on the log and on checkpoints and orphans; 1% on directory lookups.
- **The same at 1M**, by hand, at 3,000 inserts/s and 1,500 deletes/s: the servers were ready again in 5 s, and `check` was clean.
  Ids were not read back in that run.
- **Overload.** `trellis bench run --rate 200 --inserts 5k --deletes 2.5k --seconds 25` at 1M, when the servers got only 4 cores:
  3,431 inserts/s and 2,523 deletes/s were saved, the rest were refused, and none was unknown. Unlinked vertices reached
  34,500, against a limit of about 41,000. Searches suffered too: 8% were partial or errors.
- **Written to disk** in that run: 17 KB an insert, over three replicas and with its share of the deletes. A starved server
  syncs fewer and larger batches, so a quiet one may write more.

Write latency on a quiet host is in [baseline.md](baseline.md).

## What went wrong
- Each leader looked at all its outboxes on every turn, which was 3.4% of all the servers' CPU (`perf`, 3,000 inserts/s).
  Now only those with an urgent message are looked at between rounds; the same two functions then took 0.5% during `replace`.
- Linking was limited to 8 searches for each leader: too few for a lone partition, and up to 96 in front of clients'
  searches on a server with 12 leaders. The limit is now 32 for each server.
- Under overload a write could be sent just before its deadline, and so end unknown: 128 of 100,000 into one partition.
  Nothing is now sent in the last quarter of the time-out, and the same run had none.

## Limits
- An id's directory is chosen by its hash, so a partition that loses its majority refuses the writes of its share of all
  ids, wherever their vectors would go. With 4 of 40 partitions down, 17% of a run's writes were not saved.
- One partition is linked by one leader. Before collections could [grow](growth.md), one that was created empty took 2,400
  inserts/s on the crowded host. Six clients with batches of 5,000 outran that, and 5% of their writes were refused.
