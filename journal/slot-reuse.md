# Reusing slots

**Problem.** An edge is three bytes and names a slot, often in another partition. No vertex knows its in-edges. Slots must be
reused, or memory grows with every insert, yet no edge may ever point at a slot's next tenant.

## Options
These were weighed, and only the last was built.

| Option | Cost |
|---|---|
| A generation number in each edge | A third more memory for edges; stale edges still take up room, and the number wraps |
| Counts or lists of in-edges | A message for every edge that is evicted, as well as for every one that is added |
| Free a slot after some time | Wrong after any pause or partition that lasts longer |
| **Rounds: condemn, sweep, answer** | A pass over every partition's edges for each 2% of deletes |

## Why a round is safe
An edge to a slot comes to exist in one of three ways, and each is closed before a partition answers `Swept`.

1. **It is there already.** The sweep passes every slab once after the `Condemn` message. Adoption can copy an edge from a
   slab ahead of the sweep to one behind it, so an adopted vertex is swept on the spot.
2. **A linking search saw the vertex alive**, perhaps long ago and on a lagging replica. Each candidate carries its
   partition's epoch at that time, and is dropped if a later epoch has been announced. No clock is involved. With that
   comparison taken out, `a_slow_linking_search_adds_no_edge_to_a_slot_that_was_freed_meanwhile` fails.
3. **It is a back-edge in an outbox.** Its target was alive when it was enqueued, so it is ahead of the `Condemn` in the same outbox.
   One that has arrived, and waits for the leader to place it, is voided by the `Condemn`. If it is still queued for the leader to plan when that arrives, it is voided.

The second rule also drops good edges, of the few vertices whose search was under way when a round began. Remembering which slots
were condemned would save them, but could never be forgotten.

## Keeping it cheap
- With 40 partitions, each hears 40 `Condemn`s for every one of its own. One cursor circles the slabs for all of them, and a sweep ends
  when the cursor is back where it was.
- A partition keeps only the condemned slots on slabs that its dictionaries name, and answers at once if there are none.
  Otherwise its memory would grow with the whole collection.
- The cursor is paced by deletes, not by time: one lap for each 2% deleted, and at least five slabs a second.
- A slab's edges are tested against bitmaps, a few slabs to a log entry. Searches wait only while edges are removed, and
  the dictionary is compacted only once an eighth of it is unused.
- A graph counts the cells that its dictionaries name (`graph/src/cell_refs.rs`), so a `Condemn` costs next to nothing. See below.

## A stall that only 100M showed
At first a replica looked through all of its dictionaries for each `Condemn`. At 10M nobody noticed. At 100M on ten servers it took 7 ms,
for each of a server's twelve replicas, for each of forty partitions' rounds, and often with the gate shut. Rounds begin two minutes
after the first delete, so a short run missed them. In a longer one the rated load fell from about 20,000 to 8,993.

We first blamed the host, but threads that only slept or spun saw no gap over 3 ms. Searches alone had a p99 of 5 ms where the main job had
27, at 12,000 a second. Then `perf record -a`, read in order of time, showed stretches of up to 21 ms in which no search thread of a
server ran, every two seconds, while its control thread was in that loop.

The answer decides what goes into the replicated state, so it must be the same on a replica that has just restarted. That rules out a set
that only grows, and the counts are exact instead (5df2ddb). 300 seeds of the simulator ran the same to the event, before and after.

## Measured
`trellis bench load --rows 1M --seed 92`, then `trellis bench replace --times 3 --count 3k --deadline-ms 1000`: 10 servers of
one search thread, 40 partitions. One run, before collections could change their cells. Other work kept the host at a load
average of over 100, so the times (365 to 643 s a pass) mean nothing. Disk is the index's files, and disk and RAM are summed over
all servers. `check` found no damage after any pass.

| | Recall@10 | Vertices expanded | Edges a vertex | Disk, MiB | RAM, MiB |
|---|---|---|---|---|---|
| Imported | 0.971 | 44.9 | 27.8 | 1,673 | 1,129 |
| Replaced once | 0.967 | 50.5 | 26.0 | 1,792 | 2,057 |
| Twice | 0.966 | 50.4 | 25.9 | 1,803 | 2,082 |
| Three times | 0.968 | 50.6 | 25.9 | 1,811 | 2,099 |
| A fresh import of the same vectors | 0.973 | 43.6 | 27.8 | 1,673 | |

- The worn graph takes **1.16 times** the expansions, for half a point less recall. At *equal* recall the ratio is higher:
  [graph-upkeep.md](graph-upkeep.md) has 1.22 to 1.26.
- Disk and RAM each grew by under 1% in the last pass. The first pass's step in RAM, about 90 MiB a server, was not broken
  down. It includes the log entries that leaders keep for laggards, and a block cache that started cold.
- An earlier run, with the first rules for linking and no allowance for wear in the beam, fell to recall 0.946 after one pass.
- In the middle of that run, tombstones were 2.5% to 4% of the live vertices of the 11 partitions looked at.
- Sweeping (`links_to`, `unlink`, `compact_palette`, `condemned_on`) was 5.4% of the servers' CPU during a pass, by `perf`.

## Limits
- A round needs an answer from every partition. While one has no majority, no slot is freed anywhere: tombstones pile up, and
  searches walk through them. Writes go on.
- Free slots are reused within their cell, whose memory is given back only when it is quite empty.

Since [H3](bug-H3-full-memory.md), a round does not wait for a partition that has long been lost, and free slots give back their memory.

## A new partition linked to a slot that was being freed

Seed 4200524, one of about 1,200 at 73e8fa9f, ended with an edge to a free slot. No answer was wrong, but promise 13 was broken.

A partition began a round at 15.42 s, and its log learned of two new partitions 0.08 s later, so the round rightly left them out. At 16.2 s one of those linked a vertex. Its search walked a replica
on a server that had just woken, where the round had not begun and the target was alive. Any old partition would have refused the edge for its old epoch. The new one had heard of no epoch at all.

The argument that "a replica that is behind does no harm, since its epoch is behind too" had missed this. I first suspected the sweep's cursor, and cells whose numbers are reused. Printing every command that named the slot settled it.

| Option | |
|---|---|
| Tell new partitions the epoch when the log learns of them | The message races with the edge, and old logs would replay differently. |
| Add new partitions to the round under way | A round that has already ended has the same hole. |
| **A replica gives edges only to partitions that its own log knows** | Whatever is alive there can then be condemned only by a round that asks them. It changes no message and nothing stored. |

The same check guards back-edges, which a deposed leader might send. No test reaches that half. The planted bug is `link-to-unaware-replica`.
