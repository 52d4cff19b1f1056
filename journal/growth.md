# Growing a collection while it serves

## The problem
A collection created empty was one cell in one partition for ever, and an imported one never changed its
cells. They must split and merge. But a saved vector is found every time only because it is stored in
`router.home(point)`, and every edge and directory entry names a cell.

## Options
- **Split Raft groups, and forward addresses.** Moves no vector through the log. It needs a split protocol
  that agrees with leases, outboxes, reclaiming and snapshots, and a forwarding table on the walk's hot path.
  And it does not solve the harder half: a new centroid takes vectors from all the cells around it, in
  other partitions too. Not built.
- **Split cells as a tree**, so that a split concerns one cell alone. Under drift the top of the tree is
  fitted to data that has gone. Not built.
- **Change the router freely, and rewrite the vectors whose home has changed.** Chosen. Splitting, merging,
  moving a cell and filling a new partition are then one mechanism, made of writes that already exist. The
  price is that a reassignment costs as much as an upsert, linking included, and that a generation reads every record.

## Why the promises hold
A generation has five phases. The leader of the metadata ends one only when every partition's leader has
reported it finished, and every live server has reached it.

| Phase | Finished when | Needed because |
|---|---|---|
| Preparing | servers have the router, and the new partitions serve | otherwise searches would be partial for a moment |
| Announced | the new cells are in each partition's log, and that entry is settled | replicas must apply alike, and must be able to tell a stale search so |
| Switched | each directory uses the new router, its older writes have ended, and it has [handed over](directory.md) the new partitions' ids | a late write to a former home would be missed by the scan |
| Reassigning | each leader has read all its records, and seen every reassignment saved | |
| Stable | | the former router is dropped |

- **Nothing comes back.** A reassignment names the address and version that were read. The id's directory orders it
  with clients' writes, and drops it if the directory entry differs.
- **A saved vector is found.** A reassignment puts the new copy, waits until that is settled, and then removes the old.
  A search looks in the former home and then in the new, so it cannot miss both. The directory, not the
  gateway, has the last word on a write's home, so an id never goes back to a former one.
- **Stale servers.** A baton says which generation its homes allow for, and a replica which it has reached.
  If the replica is ahead, the holder works the homes out again. A holder that cannot is passed over, and if
  none can the reply is partial. Clients use a router only to choose the first server.

One window was left at first. A thread that held both homes checked their leases at the start of its turn, and had it
been stopped then for longer than a lease, it could have missed a vector that moved meanwhile. Now it reads the clock
behind the gate that keeps entries from being applied (applying-under-searches.md). No test reaches this.

## The planner
It splits cells above 1.6 times the size that an import would choose, and retires those below 0.3. It then
anneals cells among the partitions on the import's own measure, with a cost for each cell that has to move.
It runs when a thirty-second of the rows have been written (10,000 at least), and either a tenth of them are in
cells that fit badly or a server holds 1.2 times the mean. It also runs once the
[cluster has grown by half](rebalancing.md#cutting-the-partitions-again). When writes pause it is fussier, and moves cells more readily.
It [waits while a collection is emptying](bug-A8-cells-left-after-emptying.md).

`cargo run -p trellis-import --example drift -- --rows 10000000` plays the planner alone, with the stand-in's 64 regions
arriving one after another, or all at once with `--even`.

| On 10 servers | 10M, drifting | imported | 4M, even | imported |
|---|---|---|---|---|
| Generations | 28 | | 8 | |
| Reassignments for each row | 1.46 | | 1.25 | |
| Most rows moved by one generation, above 1M | 43% | | 46% | |
| Of the 10 nearest, not on the best server | 0.58 | 0.42 | 0.58 | 0.50 |
| Fullest server over the mean | 1.06 | 1.01 | 1.02 | 1.01 |
| Rows in a row's cell, mean | 2,374 | 1,879 | 2,705 | 1,861 |
| Cells in use (in the router) | 4,762 (6,174) | 5,714 | 1,510 (1,826) | 2,285 |

That 10M plan had its last generation at 9.3M. Played again with a [better bonus](partitioning.md#the-bonus-had-a-dead-band), it had
24 generations, the last at 10M, and ended at 0.55 against 0.46.

A working copy of that example tried other constants, for 3M rows on 10 servers, one run each. *Further* is as in
[partitioning.md](partitioning.md), and is 0.328 for an import.

| | Reassignments for each row | Further | After one closing generation |
|---|---|---|---|
| A moving cost of 0.12 | 1.66 | 0.391 | 1.87 reassignments, 0.362 |
| ... and 0.03 for the closing one | 1.66 | 0.391 | 2.09, 0.338 |
| 0.05 | 2.29 | 0.396 | 2.62, 0.352 |
| 0.12, and replicas move too | 1.67 | 0.374 | 1.85, 0.346 |
| 0.25, and 0.06 for the closing one, and replicas move too | 1.37 | 0.438 | 1.85, 0.337 |
| Splitting above 1.4 | 1.71 | 0.409 | 1.96, 0.368 |

So the closing generation matters more than any constant, and fine placement is wasted while rows keep coming: the cost
is now 0.2, and 0.1 once they pause. Of the first row's 1.87 reassignments, 1.11 left a cell that was split, 0.48 were drawn
from its neighbours, and only 0.22 were for placement. **About one reassignment for each row cannot be avoided** while a vector
must lie in its nearest cell. It was feared that regrouping the router would move many for nothing, but that was 0.01.

## On real servers
[runs-to-d7f54cc.md](runs-to-d7f54cc.md#growth) has the figures. Getting there took four changes.

| What `trellis bench grow` showed | Cause | Change |
|---|---|---|
| 4.5 times an import's work at 300,000 rows | It was never calibrated. | [recall-monitor.md](recall-monitor.md) |
| Recall 0.86 in the middle of a generation | Vectors that have just moved have no edges, and their cells were no search's seeds. | Seeds come from both routers, and the nearest new cells are always visited. |
| Searches took 96 ms at the median during a bulk load, and many were turned away | They queued behind linking. | Linking has its own queue. On the same overloaded machine: about 26 ms, and none turned away. |
| Ten machines took 2,300 upserts a second to reach 1.5M | Writers wait for the partition that is furthest behind, and it had a quarter of its server's 32 searches. | Leaders share 64 by their backlogs. Then it was 3,300, in one run each. |

One more was tried and removed (75af698): letting tombstones gather during a generation, so that their neighbours
would be linked again once and not many times. Growing to 250,000 took 2.6 ms of CPU for each upsert or reassignment, against 2.5 without.

Four bugs in `crates/sim/planted` concern generations: `unconditional-reassignment`, `one-home`, `unfinished-reassignments` and
`stale-homes`. The simulator caught each within 16 seeds.

### What limits the rate
Under drift, writers wait for the few partitions that the new region falls in. A working copy counted what each of their
leaders was waiting for. These are the first 60 s of `trellis bench grow --rows 10M --calls 64` on ten 4-core VMs, one run each.

| | Upserts | Reassignments | A leader that was behind waited for |
|---|---|---|---|
| One batch of back-edges for each round of the log, and 64 searches a server | 304,000 | 123,000 | back-edges, more often than not |
| Six batches (8388ad1), and turns not spaced for linking's load | 319,000 | 107,000 | searches, nearly always |
| ... and 192 searches (a29a7a3) | 407,000 | 59,000 | either |
| ... and `--calls 128` | 415,000 | 61,000 | |

So the wider windows chiefly let upserts get further ahead of the reassignments: the two together rose by a tenth. The control
thread was suspected next, since it prunes every vertex's candidates, but none was more than 46% busy. The machines were 48 to 79%
busy, with a quarter of their time in the kernel, for the network. Nothing else was cheap to change.

The 10M run had only six generations, where the planner alone makes 24: one cannot begin until the last has ended, and
the fifth took 15 minutes. So each has more to move, and the closing one moved 6.4M rows.

## Two wrong guesses about pace
Both showed in `trellis bench grow --rows 200k` on ten servers, on a host so crowded that they could link only
about a thousand vectors a second.
- **A leader had 64 reassignments under way at a time.** But reassignments queue with clients' writes, and the loader keeps 1,600
  of those waiting. The second generation was planned three minutes after the first, when every row had arrived.
- **So it had 1,024.** Then forty leaders starved the loader instead: it saved fewer than 10,000 in 100 s.

No window suits both. Now a partition says when 128 vertices wait to be linked, long before it holds clients back, and
until it has caught up directories let one reassignment through to it for each upsert (`leader/reassign_throttle.rs`).

Reassignments also give way to searches. An idle server may make 8,000 a second for each thread, which linking cannot keep up
with. That falls to about 500 when clients' searches take a twentieth of its time, and to 27 when they take it all.

## Towards two billion
Nothing here was run above 10M.
- No step gathers the collection. The planner's sample takes an eighth of one server's memory at most, but four rows
  for each cell at least, which at 2B is 4.6M rows. With 16 for a cell the plan at 4M was as good as with 64 (further
  0.462 and 0.459). Four has not been tried.
- Under even growth all cells swell together, so a generation splits only the largest quarter of those that still fit.
  It still moves some two fifths of the rows, at the pace that searches allow.
- A generation reads every record once, on all leaders at once. That is at most 32 reads for each write.
- Every server hears the whole new router, and the leader hears every cell's size each second. At 2B those are 440 MB
  and a few MB. Both should become differences.

## Limits
- Growing by upserts is far slower than importing, and under drift a few partitions' linking sets the pace, not the cores.
- Partitions are never removed, and a retired cell keeps its centroid in the router for ever.
- A generation waits for any partition without a majority, and for reassignments to a server whose memory is full.
  `trellis check` waits for the generation.
