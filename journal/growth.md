# Growing a collection while it serves

## The problem
A collection created empty was one cell in one partition for ever, and an imported one never changed its
cells. They must split and merge. But a saved vector is found every time only because it is stored in
`router.home(point)`, and every edge and directory entry names a cell.

## Options
- **Split Raft groups, and forward addresses.** Moves no vector through the log. It needs a split protocol
  that agrees with leases, mail, reclaiming and snapshots, and a forwarding table on the walk's hot path.
  And it does not solve the harder half: a new centroid takes vectors from all the cells around it, in
  other partitions too. Not built.
- **Split cells as a tree**, so that a split concerns one cell alone. Under drift the top of the tree is
  fitted to data that has gone. Not built.
- **Change the router freely, and rewrite the vectors whose home has changed.** Chosen. Splitting, merging,
  moving a cell and filling a new partition are then one mechanism, made of writes that already exist. The
  price is that a move costs as much as an upsert, wiring included, and that a generation reads every record.

## Why the promises hold
A generation has five phases. The leader of the metadata ends one only when every partition's leader has
reported it finished, and every live server has reached it.

| Phase | Finished when | Needed because |
|---|---|---|
| Posted | servers have the router, and the new partitions serve | otherwise searches would be partial for a moment |
| Announced | the new cells are in each partition's log, and that entry is settled | replicas must apply alike, and must be able to tell a stale search so |
| Switched | each directory uses the new router, its older writes have ended, and it has [handed over](directory.md) the new partitions' ids | a late write to a former home would be missed by the scan |
| Moving | each leader has read all its records, and seen every move saved | |
| Settled | | the former router is dropped |

- **Nothing comes back.** A move names the address and version that were read. The id's directory orders it
  with clients' writes, and drops it if the listing differs.
- **A saved vector is found.** A move puts the new copy, waits until that is settled, and then drops the old.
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
It runs when a sixteenth of the rows have been written (10,000 at least), and either a tenth of them are in
cells that fit badly or a server holds 1.2 times the mean.

`cargo run -p trellis-build --example drift -- --rows 1000000 --servers 10` plays the planner alone, with
the stand-in's 64 regions arriving one after another. It made 15 generations and moved 1.50 vectors for
each one inserted. The constants were first guesses, and have not been tuned.

| | grown | imported |
|---|---|---|
| Of the 10 nearest, not on the best server | 0.76 | 0.65 |
| Fullest server over the mean | 1.09 | 1.02 |
| Rows in a row's cell, mean | 2,346 | 1,855 |
| Cells in use (in the router) | 491 (1,497) | 571 (571) |

## On real servers
`trellis bench grow --rows 300k --count 3k --deadline-ms 1000` on ten local servers made four generations. None of
971 searches for a recently saved vector missed it, and `check` was clean. The host was crowded, so times say nothing.
The rows with a beam are from `trellis bench recall --count 2k --beam N`, after the fourth generation had settled.

| Recall, vertices expanded, hand-offs | grown | imported |
|---|---|---|
| Default settings | 0.997, 179, 2.46 | 0.973, 40, 0.92 |
| Beam 24 | 0.957, 30.4, 2.16 | 0.954, 29.5, 0.86 |
| Beam 32 | 0.968, 39.5, 2.24 | 0.965, 37.9, 0.90 |

The fullest server ended with 1.18 times the mean, and the grown graph is as good as the imported one. But **the aim of
1.3 times the import's work and hand-offs is missed** at default settings, and for hand-offs at any beam. A grown
collection is never calibrated, so it keeps a wide beam and passes the baton for a gain of 0.02. How much of the excess
of hand-offs is that threshold, and how much the layout, was not separated. Nothing larger has been grown to the end.

Four bugs in `crates/sim/planted` concern generations: `unconditional-move`, `one-home`, `unfinished-moves` and
`stale-homes`. The simulator caught each within 16 seeds.

## Two wrong guesses about pace
Both showed in `trellis bench grow --rows 200k` on ten servers, on a host so crowded that they could wire only
about a thousand vectors a second.
- **A leader had 64 moves under way at a time.** But moves queue with clients' writes, and the loader keeps 1,600
  of those waiting. The second generation was planned three minutes after the first, when every row had arrived.
- **So it had 1,024.** Then forty leaders starved the loader instead: it saved fewer than 10,000 in 100 s.

No window suits both. Now a partition says when 128 vertices wait to be wired, long before it holds clients back, and
until it has caught up directories let one move through to it for each upsert (`leader/ration.rs`).

## Limits
- Partitions are never removed, and a retired cell keeps its centroid in the router for ever.
- A collection created empty is not calibrated. Its searches start from generous settings, which only the
  recall watch lowers.
- `bench grow` waits only 5 s for a last generation to begin. On a crowded host planning took 20 s and more, so the
  first row above was measured before the fourth generation, with the fullest server at 1.29.
- The planner's sample is at most 96 MiB, so above some 7M rows of 96 floats it has fewer than 64 for a cell.
- A generation waits for any partition without a majority, and for moves to a server whose memory is full.
  `trellis check` waits for the generation.
