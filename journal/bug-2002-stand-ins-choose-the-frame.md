# Bugs 2002 and 5106: points with no vector chose the frame

**Found by** a review of the design (2002), and by an independent test of exports (5106).

**Symptom.** A collection's first 500 points had no vector. The next 100,000 had a Unix time as one component. Recall was 0.85 to 0.91, and most replies were partial.
After the first fix it took over 100,000 such points. An export brought that about by itself, if they had the lowest ids: its import had 0.87, where the source had 1.0.

**Cause.** The frame was chosen from the first upserts, stand-ins included, and only by the log of a collection's one partition. So a collection had to give it up in order to grow.

**Fix.**

- The choice skips stand-ins. If they come first, the leader logs `AwaitFrame`, which keeps it open, and reports no progress to the planner meanwhile (`directory_owner/framing.rs`).
- At 100,000 stand-ins the partition logs that it leaves the choice to the metadata, and grows once that has opened a *late frame*. No directory then admits a vector.
  The first gateway that has some holds them, and proposes their frame. An empty one ends the wait at once. Any other comes with a generation that changes nothing else, and writes resume when that has switched.
  No vector exists until then, so no search has to span two frames. A generation that is under way skips the rest of its reassignments, since those are only of stand-ins.
- An import by upserts sends 256 points with vectors first (`trellis/src/vectors_first.rs`). Otherwise its first batch with any might have too few to judge by.

Stand-ins keep their codes unless they move, since no search is meant to find them. Cells that were planned from them are split and retired as under any drift.

**Designs that were not built.**

| Design | Why not |
|---|---|
| Never give the frame up | A catalogue that gets its vectors later could not grow. |
| Each directory chooses | With many partitions each sees two or three rows of a batch, and under `dot` a frame needs eight. |
| Store vectors at once, and change the frame later | A walk would span two spaces. That would also mend the frame's row of 220. |

**Tests.** `node/tests/scenarios/frames.rs`, which replaces the expected failure, and `the_first_batch_has_only_points_with_vectors_...`.

On one real server of a busy host, 104,000 points without a vector had grown to eight partitions before 30,000 came with a time under `dot`. A search then read 68 records, against 29,198 without the fix. The first batch of vectors took 1.5 s. The import of 5106 now has 1.0, with no partial reply.

**Cost.** It needs format 10. A collection with no vector stays in one partition up to 100,000 points. Beyond that, its first upserts of vectors wait for the metadata, and are refused
as overloaded if that has no majority. If they need a frame, they wait for three or more phases of a generation too, and so for every partition ([5321](bug-5321-first-vectors-need-the-metadata.md)). An import reads its rows twice, as far as the 256th with a vector.
