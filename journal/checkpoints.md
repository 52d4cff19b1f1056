# Checkpoints

**Problem.** A checkpoint rewrote a replica's whole graph and directory, from a clone that was copied on write. The log's
size forced one long before that was worth it, on all servers at once. In the ssd profile an insert cost 56 to 105 KB of
writes, and holds failed in bursts around checkpoints ([baseline.md](baseline.md)). The cost grows with the partition,
while a restart can replay only so much log, so no setting would have served 100M vectors.

## Options
An insert, with half a delete beside it, changes the edges of some thirty vertices, which lie on a dozen slabs. The
first and last of these were built. The rest are arithmetic.

| Option | For each insert, on each replica | Why not |
|---|---|---|
| The whole graph, when the log is full | Grows with the partition | See above. |
| The whole graph, seldom, and a long log | 2.6 KB at every 5% of change | At 30M vectors a server, a restart applies gigabytes of log on one thread. |
| The slabs that changed | As the whole graph | A few hundred inserts touch every slab. |
| The edge lists that changed | About 2 KB | Ten minutes of the main job at 100M would leave 18 GB of them. |
| **A journal of effects, saved as layers** | 0.35 KB | |

## How it works
- The graph notes each change in a **journal** for its slab: "remove edge 7 of vertex 90, put this one at 3" is nine
  bytes. These are effects, so replaying them measures no distance, and stays within one slab, which is in cache.
- A checkpoint takes the journals and writes them as a **layer**. Nothing is cloned. Only to merge segments must it know
  every live record, and then it holds a clone for two passes over the rows.
- When the upper layers reach a quarter of the lowest, they are **folded** into it: read, replayed and written a slab at
  a time, from disk to disk. A replica that knows itself damaged saves its graph from RAM instead.
- Small layers and segments are merged only when the result is 6.5 times its largest part. No read looks at two of them,
  so having thirty costs nothing. The old rule, of twice, rewrote each record once for every doubling.
- The directory keeps what has changed as a sorted **patch** in RAM, saved whole each time, and rewrites its table when the
  patch has a sixteenth of the rows. A lookup is still at most one read, with no filters.
- A server lets its replicas leave a 32nd of `--memory` unsaved, at most 64 MiB, and then saves the one with the most.
  That one figure bounds the records waiting in RAM, and what a restart must apply.
- Each replica compacts at its own 60% to 100% of those limits, so that replicas that change alike do not all do so at once.
- New places are installed 4,096 at a time, 5 ms apart.

## Measured
Five servers on a virtual machine of 8 cores, 5M vectors as f32, in the ssd profile: 3M to a server, as with 10M on ten.
`trellis bench run --rate 1k --inserts 2500 --deletes 1250`, one run each. The machine's host took 8% and 26% of its
processor time away, so these runs say nothing of latency.

| | Seconds | KB written for an insert | Checkpoints | Log |
|---|---|---|---|---|
| `baseline` | 150 | 26.6 | 5.5 GB | 4.6 GB |
| Layers (0b52e64) | 300, in which every graph was folded | **14.3** | 7.5 GB | 3.3 GB |

That is the baseline's best case: its log then filled at about the time that 5% had changed. Where writes are fewer, or
partitions larger, its cost rises and this one's does not. What is left at low rates is the log's padding ([log.md](log.md)).

A server that was killed under that load served again after 4.8 s, and its resident size peaked at 605 MiB of 620.

At the size of 100M on ten servers: one replica of 2.5M vertices, with random edges and records as f16, on a busy host.
`cargo run --release -p trellis-store --example checkpoint_costs DIR 2500000`:

| Inserted | Layers | Upper layers, MB | Load, s | Bytes written for an insert so far |
|---|---|---|---|---|
| 0 | 1 | 0 | 0.7 | |
| 104,000 | 5 | 37 | 1.4 | 1,014 |
| 208,000 | 17 | 70 | 1.6 | 1,111 |
| 260,000, just after a fold | 7 | 7 | 0.8 | 2,632 |
| 468,000 | 4 | 75 | 2.2 | 2,081 |
| 572,000 | 10 | 23 | 1.9 | 2,563 |

A server has twelve such replicas and loads two to four at a time, so 30M vectors should take 5 to 13 s. That is a
projection. Replicas that share an import's files by hard links go on sharing them until the first fold.

## Searches beside compaction and moves
The aim is that neither raises p99 by more than half. **That is not shown**, because no quiet machine was to be had.

- On the virtual machine, at 2,000 searches and 800 inserts a second, 26 folds fell in the last 100 s of 150, and 0.02% of
  searches failed. The p99 of each 10 s was 7 to 11 ms before the first fold and 9 to 29 ms after. It did not follow the
  folds: a window with five had 9.4 ms, and one with at most one had 27. The host took 7% of the processor time.
- On a busy shared host, at 5,000 a second, 1% to 3% of searches failed in each 10 s while a sixth server was given its
  replicas, and none in the 20 s before. In a drain there, failures came with other programs' writes too, and with moments
  when the device served nothing. The share of the moves themselves is not known. A recalibration that ran during one
  rebalancing added half again to the reads.

## What stalls the disk
50,000 random reads a second and about 2,000 log syncs, on the virtual machine's own disk, timed from when each read was
due. The p99 in ms of three runs of 3 s, by a throwaway program:

| Beside | |
|---|---|
| Nothing | 2.7, 1.1, 4.0 |
| One copy at 64 MB/s | 4.3, 2.6, 5.2 |
| Three copies | 3.7, 1.1, 3.8 |
| Six removed files being shrunk, a megabyte at a time | 2.6, 4.4, 3.3 |
| **300 MB freed at once** | **18, 37, 23** |

So only sudden freeing stands out from the noise, and reusing blobs' files was not built. Blobs were already freed
gradually. The log's files were not: it kept one spare, and renaming another over that discarded 16 MB at a stroke, several
times in a row after each round of checkpoints. Such stalls did set off bursts of failures, but the cause of those lay elsewhere: see [bursts.md](bursts.md).

## Wrong guesses
- That checkpoints were nearly all of the writes. The log was nearly half, and with layers it was 97% of a minute's run.
- That a crowded stack could just merge its newer half. With uneven sizes that wrote each byte 31 times in the unit test.
  It now merges the run of files that grows the most.
- That bursts of failed searches point at checkpoints. On the virtual machine they also came with no writes at all, when
  its host was busy. On a shared host they came with other programs' writes.

## Limits
- A server takes one checkpoint at a time. While a large segment is compacted, the others' unsaved entries pile up.
- The patch is saved whole, so its cost for each write grows with the partition.
- A compaction that finds no room is tried again as it was, and not put off in favour of a small checkpoint.
