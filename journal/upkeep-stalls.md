# Sweeps that follow the deletes, and no long slices

## The problem
At 100M on ten servers, a server has twelve replicas of 2.5M vertices. Small clusters hide what that costs. With twelve replicas of 250,000, and such a server's 1,500
inserts and 750 deletes a second, `perf` found about 2% of a core in all upkeep, 1.1 to 1.3 of it in sweeps. But the code had these:

- Sweeps ran at five slabs a second in every replica, and a new round began after two minutes. Above 600 slabs they never stopped, however few the deletes.
- A round frees at most 32,768 slots, but a lap was paced for 2% of the partition, which is 50,000. Above 115 deletes a second for a partition, **tombstones grew without bound**.
- Every partition logged every condemned slot: by estimate 8 KB for each delete at 2B.
- Each checkpoint read all of the replica's fingerprints on the control thread. One that merged also held a clone of the graph for two passes, so that writes copied slabs.
- Every second, one turn added up the memory of all slabs of all replicas.

## The slices
One replica of 2.5M, on a busy host: `cargo run --release -p trellis-graph --example upkeep 1430`, and `checkpoint_costs` of [checkpoints.md](checkpoints.md).
Medians, unless it says otherwise.

| | Before | After | How |
|---|---|---|---|
| Removing a slab's condemned edges, while searches wait | 436 µs | 67 µs | In place, without turning edges into addresses and back |
| Finding them | 188 µs | 180 µs | A line of filter for each slab of the dictionary, and not eight of bitmap |
| The longest step of 117 checkpoints | 73 ms, and 10 from the start | 0.45 ms | The vertices are listed in the background, which lets go of each slab as it passes. Places are installed 1,024 at a time. |
| Adding up the memory | 185 µs, twelve at once | one at a time | |
| Freeing slots, while searches wait | 1,024 at 0.96 µs | 256 at 1.19 µs | It also [erases](erasure.md) their codes now. |

One of the next 39 checkpoints had a step of 6 ms. Other loops on that host were descheduled for longer, so we cannot tell whether it was ours, or the 73 ms either.
The longest that are left are listing a round's tombstones, 0.8 ms, and beginning a search for orphans, about 1.4 ms. Each comes once in many minutes.

**The filter was a wrong guess.** We blamed 600 KB of bitmaps for each slab, and it gained nothing that we could measure. On real servers the largest part was
looking up each entry's slots by binary search, 0.53% of a core, which is now a hash table. The floor for finding is reading 112 KB of edges, perhaps 25 µs.

**Layers are folded at half of the lowest, and not a quarter.** Up to just after the first fold, an insert wrote 1,839 bytes against 2,275, and it comes at about 600,000 inserts against 290,000. The
slowest load took 3.3 s against 2.9, in one noisy run each. Replicas that share an import's files do so twice as long. That let a churned replica pass 1.25 times its fresh size, as a test
showed, so the limit now falls back to a quarter as the segments fill with garbage. The figures are from before that.

## Rounds
- A lap takes as long as a round's worth of the partition's own deletes, so a delete costs the same at any rate. At 100M that is 41 slabs a second for a server, or 1% of a core at the times above.
- With no deletes, all of a server's leaders together sweep about 2 slabs a second if it is busy, and up to 20 if not. The timer grows by 1 ms for each vertex.
- Deletes may all fall in one partition. Once it has three rounds' worth of tombstones, it tells the leaders that it waits for, and they sweep as fast as [the budget](upkeep-budget.md) allows.
- A round first asks each partition which of its cells that one has edges into, and sends it only those slots. The question carries the epoch, so no edge can appear between the answer and
  the slots. Two planted bugs weaken that, `unannounced-epoch` and `unreported-reference`, and `write_path/reclaiming.rs` catches both. The saving was not measured, since in a collection that fits one host most partitions are near each other.

## On a real server
One server with 10M vectors in eight partitions, at idle priority on a busy host, so only CPU time means anything. It saved 1,245 inserts and 669 deletes a second for ten
minutes, and refused the rest of 1,500 and 750 or let them time out, since its linking was behind. By `perf`, in percent of a core:

| Sweeps and freeing | Surveys | Checkpoints on the control thread | In the background | Scrub and removing files |
|---|---|---|---|---|
| 0.52 | 0.39 | 0.02 | 0.72 | 0.14 |

Rounds began only half way through, and no search for orphans was whole. Tombstones peaked at 3.2% of the vectors. In a second run, which saved 1,028 of 2,500 deletes and 435 of 1,000 inserts a second, they stayed between
2.5% and 3% for five minutes, and the disk between 4,374 and 4,401 MiB. No server was run with 30M.

## Not built
- **Scanning on the leader's background thread**, and logging the edges. It would save followers 180 µs a slab, under 1% of a core. But a scan must then name the rounds that it covered, and it holds slabs that writes must copy.
- **Listing a merge's records before the capture**, a slab at a time, which needs no copy at all. A slot can be freed and reused in between, and a mistake there loses records.
