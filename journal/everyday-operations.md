# Timing searches beside everyday operations

**Problem.** Ordinary use hurt searches more than crashes did: [imports](imports-beside-searches.md), [small collections](many-collections.md), [zones](zones.md), new servers and hot spots. Each had been seen by a script of its own.
`scripts/everyday` now holds 70% of the rated load through each of them. The aim is that at most 0.1% of searches fail, and that p99 stays within 1.5 times the control's, on ten servers with 10M vectors.

**That has not been run on a quiet host.** The one run so far is of 8625bca6: six servers of one core each, 300,000 vectors and 2,100 searches a second, on cores whose siblings were busy with builds.

| Row | Failed | p50, ms | p99, ms |
|---|---|---|---|
| Control, before and after | 0.08%, 0.01% | 4.0, 4.6 | 31, 18 |
| An import of 30,000 rows, which took 10 s of the 16 | 0.24% | 2.7 | 26 |
| 40% of searches at one region | 0.01% | 4.3 | 25 |
| A zone is killed, and returns after 4 s | 0.05% | 5.2 | 38 |

9adb3ad8 failed 24% in the same control and 43% beside the import, so it was overloaded at that rate, and the two do not compare. With six servers, half of them hold any hot region, so that row proves little.

**Warming was read, and not changed.** Searches already avoid a replica of which over a quarter waits to be preloaded, while two others are warm, and copies are paid from the budget for upkeep. Two gaps remain.
A new replica can hold a lease for 100 ms before it is found cold. And where the records do not fit in half of the cache, nothing is preloaded until a search misses, so a cold replica takes its full share at once.

**Hot spots were not changed.** A read replica comes after 20 s or more, and [sooner ones made skewed traffic worse](hot-regions.md). To be back within 5 s, the wait would have to shorten with the overload, and such a copy to pass its budget.

**The script has no row for distant zones or a slow disk,** which need a relay for packets and a throttled device.
