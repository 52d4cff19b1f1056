# One budget for upkeep

## The problem
Each kind of upkeep had a rate of its own, most of them for each replica: five slabs swept a second, a slice of the orphan search every 20 ms,
4,096 places installed every 5 ms, 64 MiB/s for a rebuild and 16 for a move. So their sum grew with a server's replicas, and none knew how busy it was.

- **Too fast.** Reassignments slowed only for the share of the load that was clients' searches. A lone client is no share at all. When five servers became
  ten on ten cores, reassigning took all ten, and that client's median rose from 4 to 30 ms. At d7f54cc two thirds of its searches failed for 20 s.
- **Too slow.** An idle cluster moved replicas at 16 MiB/s, which would fill a server of 150M vectors in 85 minutes.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| A fixed share of the CPU | It wastes an idle cluster, or hurts a full one. |
| Idle-priority threads | Upkeep's cost falls on the control thread, on linking searches and on other servers. None of those can be demoted. |
| Charging measured time | The node reads no clock within a turn, and most of a reassignment is spent elsewhere. |
| A share in proportion to the idle time | It needs true costs. Those vary with the dimension and the machine, and a write's halved on the day that this was written. |
| **Estimated costs, floors, and feedback on the load** | |

## How it works
A slice is booked on its kind's clock, which advances by its cost divided by the kind's cores. That alone makes replicas take turns, and keeps two slices
out of one turn. The spare cores grow exponentially while something waits and the search threads are under half busy, *for any reason*, and shrink four
times as fast above that. Reassignments go by the busiest server, since all servers may send to the same few. The floors of copies are the old fixed rates,
so none is slower than before.

A bulk load leaves nothing idle, and its cells would never split. So each upsert earns one reassignment, unless searches take a quarter of the threads.

A copy used to ask one source for 1 MiB and wait. It now has up to eight chunks of 256 KiB on their way, from up to three sources, and a move has three.
Peers share only the blobs that neither has rewritten, so much of a churned replica still comes from its leader.

## Measured
All on a busy host, with files in RAM.

Five servers become ten on ten cores, with 200,000 vectors and one search at a time. These are the 4 s windows in which vectors were reassigned, in one run each.

| | Cores used | Median, ms | Slowest, ms | Failed in the run | Reassigning took |
|---|---|---|---|---|---|
| Before (3b96171f) | 10 | 29 to 32 | 67 | 3 of 739 | about 17 s |
| The budget alone | 8 to 9 | 9 to 12 | 54 | 0 of 1,002 | about 30 s |
| With [the beat](beat.md) too | 6 to 8 | 7 to 10 | 30 | 0 of 843 | over 24 s |

Three idle servers with 100,000 vectors of 960 floats. Times include the start of the process.

| | Before | After |
|---|---|---|
| Rebuilding an emptied server, 452 MiB, three times | 7.9 to 8.1 s | 1.7 to 1.9 s |
| Filling a fourth, 341 MiB, once | 23.4 s | 4.1 s |

Under the main job, skewed, at 14,000 searches a second: 1M vectors on five servers, on 16 cores of a busy host, one run each at 87f674f1.

| | p99, ms | Failed |
|---|---|---|
| Steady, 8 s | 10.5 | none |
| A server is killed, emptied and rebuilt, 12 s | 12.9 | none |
| Five more join on the same cores, 30 s | 38 | 0.29% |
| Those ten, with nothing left to move, 12 s | 30 | 0.04% |

So **doubling missed the bound of 15 ms**. Most of that is not upkeep: ten servers took 11 cores and four times the hand-offs, and reassignments ran at about their floor.

## Wrong guesses
- We expected a backfill of overwrites, and growth by upserts, to make a lone client's searches partial, as at d7f54cc. At 3b96171f none of 296 and 445 was. Their medians
  were 7 to 16 ms, before and after: that load is the clients' own linking, which the budget does not pace.
- The first version gave up on a source after two failures. With several chunks on their way, failures for other chunks could use up the one source that had the next.
  A test of copies that are damaged in different places found it. Once all sources have failed, they are now tried with one chunk at a time.

## What stays outside
- **Writing checkpoints.** To delay one only lengthens the log, and in the end holds writers back. Their threads have a low priority, and rest between writes.
- **`reassign_throttle`** is back-pressure from one partition whose linking is behind. That can be so while no thread is busy.
- At first the budget saw neither the network nor the control thread. [It does now](tail-under-faults.md#doubling).
