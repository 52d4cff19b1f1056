# Timing searches beside everyday operations

**Problem.** Ordinary use hurt searches more than crashes did: [imports](imports-beside-searches.md), [small collections](many-collections.md), [zones](zones.md), new servers and hot spots. Each had been seen by a script of its own.
`scripts/everyday` now holds 70% of the rated load through each of them. The aim is that at most 0.1% of searches fail, and that p99 stays within 1.5 times the control's, on ten servers with 10M vectors.

**That size has not been run, and no host was quiet.**

## At 50a334cc
Five servers of two cores each held 3.5M to 3.8M `f16` vectors, with their files in memory, and the load generator had two more cores. Those twelve had priority over the builds on the host's other twenty. The build had no link-time optimisation.
With a slightly earlier build, the script rated the cluster at 21,676 searches a second, so the rows have 15,173. Each is one run of 10 s, or of 20 s for the import and the zone. Earlier floods had set off changes of cells.

    scripts/everyday --dir d --servers 5 --rows 3M --memory 2GiB --seconds 10 --collections 200

| Row | Failed | p50, ms | p99, ms | Writes' p99, ms | |
|---|---|---|---|---|---|
| Control, twice | 0.00%, 0.00% | 2.6, 2.4 | 9.4, 6.6 | 318, 160 | |
| An import of 300,000 rows | **0.33%** | 3.0 | **32** | 583 | It took 20 s. Nine in ten of the failures were in its second second. 2% of writes were refused. |
| An append of 30,000 rows | 0.00% | 2.6 | **10.7** | 561 | It took 11 s. 6% of the other writes were refused. |
| Ten times the writes, twice | 0.06%, **3.9%** | 3.3, 6.9 | **23, 50** | 952, 4,186 | 75% and 56% of the writes were refused. |
| ... at 7f4e348b, [before the last rules](bug-517-writes-crowd-searches-out.md#writes-that-make-searches-dearer) | 75% | 50 | 50 | 6,025 | 46% were refused, and 2% ended unknown. |
| 40% of searches at one region | 0.00% | 2.6 | 8.3 | 157 | Three servers of five hold any region, so this proves little. |
| A zone of one server is killed, and returns after 5 s | 0.00% | 2.8 | 9.0 | 1,017 | It was ready 3 s after its start. |
| 200 small collections | 0.00% | 3.0 | **17** | 177 | With no load a server took 0.25 cores, so 1,000 would miss the aim of a quarter. |

Bold figures miss the aim, beside the control of their own run. No row was timed for servers that join, for want of cores.

**The flood's worse run was not traced.** Its backlog of linking reached 15,000, and the servers saved 9,900 writes a second where the better run saved 5,600. So the limit was cut too little.
Three more runs, on cores that other work shared, prove nothing: their control failed 9.6%. The flood failed 21% and 41% there, and 88% at 7f4e348b.

## Writes after a server is killed, under overload
[An audit](audit-of-scale-and-filters.md) had seen writes resume up to 10.1 s after a repair, on overloaded servers. The same cluster, with that earlier build, was given 12,000, 26,000 and 43,000 searches a second with the usual writes.
One server was killed, and started 6 s later, while 50 single upserts a second were followed. In each run one or two that were under way at the kill ended unknown. The slowest took 1.2, 1.2 and 1.6 s, and after the restart at most 0.6 s.

So the delay did not come back. At 43,000, which is twice the rated load, 24 upserts were refused 8 s or more after the restart, because writes were holding searches up. A recorder may count such a refusal as service that has not resumed.
That, or [bug 840](bug-840-a-start-behind-checkpoints.md), could explain the audit's figure. Its record was not examined.

## At 8625bca6
The first run had six servers of one core each, 300,000 vectors and 2,100 searches a second, on cores whose siblings were busy with builds.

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
