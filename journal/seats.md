# A core for each driver

**Problem.** At the rated load over a third of the cores were idle, while [search threads waited for one](where-the-time-goes-on-one-host.md#threads). A search passes through a driver three to ten times,
and each server's driver shared five cores with its own workers and its neighbours' threads. This kernel balances its queues every 4 ms.

**Method.** A throwaway build read some thirty switches from shared memory. Every half second of one run all of them were drawn anew, with the threads' cores and priorities, and a robust regression gave each one's effect on that window's p99.

Five servers held 2M vectors on 12 cores of an EPYC with AVX-512, beside builds of a lower priority, at 27,500 skewed searches a second with writes. There were 260 windows.

| Cores | p99 against overlapping cores | CPU |
|---|---|---|
| The other threads keep off the drivers' cores, and a driver may use any of its server's | 0.95 ± 0.08 | +1% |
| **... and each driver is tied to its core** | **0.45 ± 0.04** | +2% |
| ... and the other threads may use any of the remaining cores | 0.46 ± 0.04 | +4% |

So the form that [seemed safe](threads-at-the-limit.md#cores-and-threads) gains nothing. Tying won beside builds of the same priority too, by 0.64 ± 0.05.
A driver is tied only while its server polls, so that idle clusters on one host do not all queue for the same cores.
