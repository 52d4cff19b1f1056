# 637: an edge seemed to point at a free slot

**Found by** the simulator, at ef03d063: `cargo run --release -p trellis-sim -- 50000351`. On all three leased replicas, slot 3 of cell 35 had an edge to slot 2 of cell 45, which was free on all three of its own.

**Cause.** The check was wrong, and not the product. Both slots were printed on every replica at each inspection:

| Time, s | The target's partition | The edge |
|---|---|---|
| 34.38 | All replicas have applied entry 973. The slot is free. | Absent |
| 34.45 | The leader has applied 975, which is committed, and the slot holds a fresh vertex. The others are at 973. | Absent |
| 34.52 | The leader has died, after linking the vertex and sending its back-edges. | Present |
| 34.66 | A read replica has got a lease, so three replicas pass for all. No new leader has yet told them that 975 is committed. | Present, and reported |

So the edge led to a vertex that a majority had stored. A walk that meets it before its replica has applied the insert skips the slot, and that insert has not been acknowledged.
This is [seed 30001601](long-runs-of-seeds.md) again, with the leader dead and not merely without a lease.

**Wrong guesses.** That cells were changing, and that the edge was revoked. The run had failed at 34.66 s, and was only reported at 52.9 s.

**Fix.** The simulator remembers how far each dead process had applied. A partition's slots count as free only once a running replica has got as far. Its own edges are checked meanwhile, as before.
The seed passes.
