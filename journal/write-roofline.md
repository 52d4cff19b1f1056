# Where an insert's CPU goes

**Problem.** An insert with half a delete took 680 µs over three replicas. At 10,000 a second that is 7 cores, which searches need. The aim was half. **It was missed.**

**Method.** Six real servers of one search thread held 3M `f16` vectors, on eight cores of a busy Zen 5, without link-time optimisation and with frame pointers. They took 6,000 skewed inserts and 3,000 deletes a second.
`perf` sampled call stacks for 12 s. One build's total varied from 560 to 870 µs with the host's load, so only parts are compared here, each from one run, and beside parts that did not change.

## The profile, and the floor
In µs for an insert and half a delete, at 58cc3665. The floors are estimates, for the same graph and the same protocol.

| Part | Measured | Floor | What sets the floor |
|---|--:|--:|---|
| Linking: the walk, its seeds and the scan of the home | 92 | 50 | Some 5,000 rows from memory |
| Linking: pruning, and finding and decoding candidates and their targets | 58 | 30 | 1,500 distances, and 650 radii from memory |
| Linking: planning about 26 edges back | 36 | 20 | 22 points decoded and compared for each |
| Applying edges on three replicas, with prefetches | 50 | 20 | 54 lists and radii written, each a miss |
| Storing the vector on three replicas | 21 | 10 | Rotating and coding it, and the test for a clump |
| The survey of far groups | 42 | 3 | One test of each insert |
| Routing, at the gateway and again for linking | 12 | 6 | |
| Gateway, directory, outboxes and leaders | 55 | 30 | |
| Raft, encoding, allocation and sockets | 90 | 50 | Eight turns in each beat |
| Looking up a deleted id | 32 | 1 | One block in memory |
| The log; checkpoints; sweeps | 26; 15; 7 | 35 | A few syncs in each beat |
| The API, and drivers that poll for it | 60 | 15 | |

The rows leave out some 65 µs of waking threads and of small functions. Past the first two changes below the profile is flat: no function has over 3%.

## What was changed

| Change | Before | After |
|---|--:|--:|
| **The survey** looks at a slab again only after a write that can change the list | 42 | 13 |
| **A leader keeps its table of ids in memory,** once single reads have cost as much as reading it whole | 32 to 40 | 4 to 10 |
| **Linking prefetches slabs' headers** before it asks them anything. Scaled by the unchanged parts, since the host was slower. | 94 | about 80 |

A tenth of ordinary inserts are far enough from their anchor to be a twin, and each had its whole slab read and sorted, behind the gate. Now a scan looks for the twin. A delete from any slab with a stray did the same,
and now only the listed vertices are watched. A whole pass comes after writes to a sixteenth of the rows, and not a 256th. The work behind the gate fell from 120 µs to 109.

Applying also splices a list's bytes in place, and prefetches each slab once. No gain from those could be told from the noise. None of the changes alters an edge, so the graph is what it was.

The three rows add up to about 70 µs, or a tenth. The whole was not compared on a quiet host, and the five minutes at 25,000 inserts a second were not run again.

## Less linking costs more than it saves
The `hard` example upserted 200,000 stand-in vectors into ten servers' partitions, deleted the first half, and searched at rung 0. Each line is one run.

| Linking | Visits | Plans | Edges back | Recall: ordinary, between | Steps |
|---|--:|--:|--:|---|--:|
| As it is | 1.63 | 16.6 | 10.7 | 0.979, 0.990 | 91 |
| Half of the edges are offered one back, not three quarters | 1.59 | 11.0 | 6.7 | 0.979, 0.987 | 96 |
| 35% are | 1.57 | 7.7 | 4.3 | 0.980, 0.986 | 97 |
| A hand-off for 64 votes, not 32 | 1.21 | 15.8 | 10.2 | 0.978, 0.985 | 90 |
| No hand-offs | 1.00 | 15.0 | 9.7 | 0.973, 0.986 | 90 |
| 48 candidates, not 96 | 1.66 | 16.9 | 10.9 | 0.982, 0.989 | 93 |

With 56 candidates, `clusters-128` took 74 steps for 68, and `uneven-clusters` 107 for 106. There are ten searches for each insert, so 5% more steps give back all that was saved. None was kept.

## What failed

- **Refusing an edge back from the candidates alone,** before the target's neighbours are decoded ([patch](write-roofline-early-refusal.patch)). A third of the plans add no edge, and I took those for refusals.
  Planning went from 36 µs to 35, and the test took 3. So most are probably plans in which the new edge is the one evicted.
- **Dropping the second prefetch,** just before each change. It took 7 µs, but without it the same misses came back in the change itself, behind the gate.

## What is left
- A longer beat would cut the fixed costs, and close the gate for longer each time.
- Edges in entries and messages as runs of bytes: encoding and decoding take about 25 µs.
- Walks that run beside changes of edges. The gate is still closed for about 110 µs an insert, over all replicas.
