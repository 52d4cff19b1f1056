# What a write costs the control thread

**Problem.** The main job has 15 writes for every 100 searches, and on one host their CPU comes out of the searches'.

All figures are from ten servers holding 500,000 vectors, under `trellis bench run --rate 200 --inserts N --deletes N/2`,
from each thread's `schedstat` and `perf record -g`, summed over the servers. Other work kept the host's load average
between 45 and 160, so they are good for proportions only. None has been repeated on a quiet host.

## Turns, not Raft
When the host was so crowded that each control thread ran seldom, it woke 0.8 times for each write and spent 318 µs.
When it could run at will, at half the rate of writes, it woke 7 times and spent 1,036 µs, and the log's thread 237 µs
instead of 25. The work was the same. The difference is waking up, system calls and cold caches.

| Least mean time between turns | Control thread | Log thread | Wake-ups of both |
|---|---|---|---|
| 0.5 ms | 832 µs a write | 154 µs | 12.5 |
| 2 ms | 597 µs | 110 µs | 6.5 |

A write passes through about a dozen turns in a row, so a wide spacing for all would cost it its 25 ms. The spacing was
therefore 0.5 ms until the search threads were 40% busy, and grew to 2.5 ms as they reached 80%. It now also grows with the number of peers ([packets.md](packets.md)).

Later, ten servers with 3M vectors took 5,000 inserts, 2,500 deletes and 1,000 searches a second, for 8 s each time, on a host
that other work kept busy:

| Spacing | Control threads | Log threads | Search threads | Write p50 | p99 |
|---|---|---|---|---|---|
| 0.5 ms | 3.9 cores | 0.5 | 2.8 | 11 ms | 22 ms |
| 1 ms | 3.5 cores | 0.6 | 2.7 | 19 ms | 209 ms, during checkpoints; not explained |

A run of 45 s at 0.5 ms, with the host's load average at 144, had a p50 of 25 ms and a p99 of 89 ms. So the spacing saves little CPU, and the p99
of 25 ms is within reach but has yet to be held on a quiet host. What it should buy near saturation is fewer closings of the gate. At 23,000 searches a second on the machine
described below, 2.5 ms turned away fewer than 1 ms in three pairs of runs out of six, so the gain has not been shown.

## Who gets the core
On a busy machine most of a write's time is spent waiting for a core, a dozen times over. Searches suffer too, when the control thread loses
its core with the gate closed. Three servers of three threads and the load generator shared one 8-core virtual machine, with 1.5M vectors, at
`trellis bench run --rate 15k --seconds 7`. The settings were changed on the running threads, twice round:

| Time slice of control, log and lookup | Search threads | Search p99 | Write p50 |
|---|---|---|---|
| 2.8 ms, the kernel's own | nice 0 | 19.3, 10.7 ms | 51, 32 ms |
| 0.3 ms | nice 0 | 14.5, 6.0 | 42, 16 |
| **0.3 ms** | **nice 3** | **7.9, 5.8** | **11, 12** |
| 1 ms | nice 3 | 10.6, not recorded | 16, 20 |

Neither needs a privilege (`server/src/host/priority.rs`). The price is that searches yield to other programs of the same scheduling group too.

**More search threads than cores** fill the time that others spend at the gate. On the same machine, at 23,000 a second, which was overload:

| Search threads on 8 cores | Turned away, four runs each | Idle cores |
|---|---|---|
| 6 | 16% to 38% | 1.8 to 3.0 |
| 9 | 8% to 19% | 1.0 to 1.3 |
| 12 | 7% to 14% | about 1 |

At 18,000 a second the p99 was 13.3 and 13.4 ms with 9, and 8.2 and 18.7 with 12. That settles nothing, so the default stays at a thread for each core.

## What is left
An insert, with half a delete, costs about 1.4 ms in all. Over a third of that is the linking search, which cannot be narrowed without harm
([graph-upkeep.md](graph-upkeep.md)). In a profile of the control threads a third was in the kernel, mostly TCP and waking up, and about a
fifth in pruning, and in planning and splicing back-edges. Raft is a few percent.

An idle server among 40, with 12 groups each, wakes about 270 times a second and takes 1.7% of a core.
