# Linking

## The problem

A linking search was a client's search without the records. It took 760 µs of the search threads, of which the walk was 340, and the engine and the network 350.
It shipped 13 KB of candidates, which the control thread pruned. Each offer of a back-edge then went through an outbox and two log entries.

## The options

| Design | Verdict |
|---|---|
| Search in the engine, and prune on the leader, as in d7f54cc | Replaced. Its commands are kept for old logs (`replica/src/state/edges/offers.rs`). |
| Search in the engine, and prune and plan where the candidates are | Built in cbdc8677, and removed. It relieved the control thread, but the search threads still took 770 to 840 µs. |
| The same, with a baton of its own | Kept. Link and search threads together take 340 to 370 µs, with a faster walk than cbdc8677 had. |
| Link only within the first server | Rejected, since it lost half a point of recall. |

## The design

No promise rests on a linking search, and nobody waits for it. So it has no deadline, coordinator, hedge or lease. Its visits run in batches, and
its baton rides in packets that the [beat](beat.md) sends anyway. Its first server times it, and the leader searches again if it is lost.

Each server prunes its own candidates together with the earlier choice, so only the chosen and nine reserves travel. It also plans the edges back, while the codes are
in its cache. An insert makes about 26 plans, and 17 of those add an edge. Only these are sent on, once, from leader to leader. A lost one costs an edge, and the
survey of orphans finds a vertex that has none. A late one is refused by its reclaim epoch, so it cannot point at a reused slot.

Candidates with equal scores count once, so a clump of copies cannot fill the list, and gets edges to the outside.

## Measurements

The `hard` example on a busy host: ten servers in one process, with 200,000 synthetic vectors imported and 200,000 inserted. Each line is one run.
An import of all of them has a recall of 0.9912 in 96 steps.

| Linking | Visits | µs in the search | Recall afterwards | Steps |
|---|---|---|---|---|
| In the engine | 2.06 | 379 | 0.9895 | 98 |
| | 1.46 | 323 | 0.9882 | |
| | 1.03 | 267 | 0.9845 | |
| Own baton, a hand-off for 10 votes | 3.13 | | 0.9899 | |
| 24 votes | 2.59 | 265 | 0.9896 | 93 |
| 50 votes | 2.13 | 253 | 0.9890 | |

On real servers, set up as for the [beat](beat.md#measurements), at 5,000 inserts a second:

| Build | All threads, µs | Search | Link | Control | Packets |
|---|---|---|---|---|---|
| Before either change | 1,685 | 708 | | 914 | 14 |
| Own baton, two windows of the same run | 836, 865 | 63 to 81 | 272 to 292 | 456 to 483 | 5 |

A write's p50 was 45 ms, and its p99 55 to 79 ms. In a busier spell the same build took 1,152 µs. Offered 25,000 inserts a second, the 16 cores took 19,100, and linking fell behind.
So the aims of 600 µs and of 25,000 a second are not met. The control thread is again the larger part.

## What went wrong

- A replica whose lease had lapsed handed the baton on, and on slow links the batons then crowded out the writes. Linking needs no lease.
- A baton is about 3 KB, and 34 bytes for each dimension. So a leader's window of searches opens as TCP's slow start does.
