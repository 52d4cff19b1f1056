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

A write passes through about a dozen turns in a row, so a wide spacing for all would cost it its 25 ms. The spacing is
therefore 0.5 ms until the search threads are 40% busy, and grows to 2.5 ms as they reach 80%. The effect of that on the
rated load has not been measured.

## What is left
With turns shared, the consensus crate and Raft together are about 3% of a server's CPU for writes. The large parts are
the wiring search (about 40%) and adding back-edges on three replicas (18%). The second has since changed: the leader
alone measures a back-edge, and replicas splice it in (`crates/replica/src/leader/linking.rs`).

An idle server among 40, with 12 groups each, wakes about 270 times a second and takes 1.7% of a core.
