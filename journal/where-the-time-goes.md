# Where the time goes at two billion vectors

**2B vectors were imported in 34 minutes, three times the limit. They were then searched 50,000 times a second beside writes, but only with a fixed `beam`, and 1% of those searches were partial or failed.**
Their recall was 0.96, but only 0.84 for the sparsest tenth of queries.

**Size.** 2B is the full size. Disks of 24 GB set the number of machines: 144, each with 5 Zen 5 cores and 18 GiB, and six more for the load. Nothing larger, and no second run, fitted in the 1,000 core-hours that we had.

**Method.** Every figure is one run, of 778dea0f with [the report](../docs/bench.md#where-the-time-goes) and [these changes](two-billion.md). So it has none of the later work on the speed of searches.
Data is the stand-in as f16, with seed 110, in 576 partitions of three replicas. Servers had no zones, and `--reassign-rate 0`. The plan was made beforehand, in 589 s on 32 cores, which is not counted. Sixty senders ran on 30 of the servers.

The machines are virtual, and their packets pass through a tunnel that uses the same cores. **We chose them:** of 164, the 20 with the worst network were dropped, and later one more. The median carried 290 MB/s.
**This was the second try.** The first ended 45 s into linking, when a machine that ran senders was lost.

## The import

| Phase | Took, s | Limit | Half, 90%, last | Computing | Kernel | Tunnel | Other | Stolen | Disk | Idle | Idle for what |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Plan and router | 42 | 2 | 19, 23, 29 | 2% | 2% | 2% | 4% | 4% | 1% | 85% | the tier before |
| Rows | 364 | 80 | 311, 337, 357 | 22% | 4% | 4% | 9% | 6% | 0% | 55% | the senders |
| Sealing | 67 | 25 | 38, 45, 67 | 54% | 5% | 3% | 3% | 5% | 1% | 28% | the last server |
| **Linking** | **1,310** | 506 | 1,187, 1,237, 1,310 | 41% | 9% | 6% | 7% | 7% | 0% | 30% | other servers' answers |
| Writing | 162 | 37 | 84, 109, 162 | 25% | 12% | 6% | 11% | 9% | 4% | 32% | the last server |
| Copying, after that | 38 | with writing | 124, 155, 199 | | | | | | | 88% | the last writer's files |
| Trials | 58 | 34 | 38, 45, 51 | 59% | 2% | 2% | 4% | 4% | 0% | 30% | not measured |
| **All** | **2,046** | **684** | | | | | | | | | |

Finishing times are from the phase's start. The router's count from the first server to have it, the copies' from the start of writing, and the rows' are the senders'. Shares are of all cores up to the 90% mark, from each machine's own counters.
"Computing" is the server in user mode. Sending is the tunnel and much of the kernel. "Other" is interrupts and other processes, senders among them. "Stolen" went to the hosts' other tenants. "Disk" is idle with a read or write under way.
Only linking timed what it waited for. The rest of the last column is read from the order of events.

**The limit** of a phase is the larger of two times: the servers' measured time in user mode, spread evenly over all 720 cores, and its bytes at 290 MB/s. So it is the least that *this algorithm* could need, and a better one would lower it.
Linking's bytes would take 317 s: each server sent 26.5 GB and fetched 65.5 GB. Disks peaked at 17.3 GB.

**Why the last were last.** The tails, from 90% to the last, come to about 180 s, under a tenth of the whole. The loss is in waiting.

- **Rows.** A sender's batch waits for all 144 servers to answer, so every receiver ran at the slowest one's pace, and all had their rows at about 324 s. The last were the slowest senders.
- **Sealing and writing.** Slower machines: the last lost 28 to 40% of their time to their hosts. This work is not lent.
- **Linking.** The last were ordinary machines, finishing a batch or a loan. But servers waited 381 s for answers on average, and **140 of the 144 waited longest for the same one**, which lost 39% to its host.

## Searches

Traffic was even, with 10% inserts and 5% deletes. The deadline was 250 ms. The echo is a message that bare relays hand on, on the same machines and at the same rate.

| | Default effort | `beam` 190 | `beam` 100 |
|---|---|---|---|
| Searches a second; for how long | 8,000; 90 s | 50,000; 120 s | 50,000; 10 s |
| Half way | a server was killed | a machine was destroyed | |
| Recall; the sparsest tenth's | 0.985; **0.938** | 0.960; **0.842** | 0.919; 0.72 |
| Hand-offs: mean, p99 | **12.6**, 56 | **4.1**, 27 | 2.6 |
| Steps; the servers' CPU | 468; 16 ms | 275; 3.7 ms | 2.6 ms |
| p50, p99, ms | 33, 234 | 27, 230 | 13, 88 |
| The echo's, with 7.8 or 2.5 hand-offs | 12, 67 | 6, 77 | 6, 77 |
| Partial or failed | **4.0%** | **1.0%** | 0.006% |
| Writes whose outcome the client did not learn | 12 of 107,880 | 109 of 900,930 | |
| Computing, kernel, tunnel, other | 14, 4, 8, 12% | 20, 7, 10, 14% | |
| Stolen, disk, idle | 12, 0, 50% | 13, 1, 36% | |

Recall is against exact truth, for 2,000, 2,500 and 300 replies, with a failed search as 0. Its standard errors are 0.002, 0.002 and 0.008, and the sparsest tenth's 0.010, 0.012 and 0.035.
The worst 10 s had 0.978 and 0.939. No write was refused, and neither the generators nor the scoring found a wrong answer.

**The limit** for `beam` 190 is about 230 µs of CPU a search, counted [as on one host](where-the-time-goes-on-one-host.md#the-holds-beside-the-limit). It took 16 times that. The limit leaves out messages, and here a bare relay needs 63 µs for each.

| A single search, ms | Default: typical | Slowest 1% | `beam` 190: typical | Slowest 1% |
|---|---|---|---|---|
| In the generator | 0.3 | | 0.8 | 76 |
| The network, to and from the coordinator | 5.6 | 38 | 9.2 | 20 |
| In its queues; walking there | 0.5; 0.8 | 1.1; 2.1 | 0.8; 0.5 | |
| Waiting for its leases | 0.6 | | 3.0 | |
| Hand-offs, with all that later holders did | **25.5** | **115** | **12.5** | 50 |
| In searches that failed, and so told no more | | 83 | | **135** |
| All | 33.3 | 239 | 26.8 | 282 |
| Hand-offs made | 7.5 | 19 | 1.9 | |

**Why the slowest were slowest.** At default effort they made the most hand-offs, each of which took 3 to 7 ms even in a typical search. With `beam` 190 most of their time was in searches that failed, or in a late generator. A long search is likely to meet a slow machine: at 50,000 a second a tenth of them lost 26% or more to their hosts, and the worst 46%.

**Losing a machine cost about 2,900 searches, over 2.5 s.** Its 12 replicas were rebuilt within three minutes of starting. Over half of that hold's failures came in its first 10 s, while we were copying logs off every machine.
They rose again, to between 1 and 1.8%, in its last 20 s, and we do not know why. The server that was only killed led again 11 s after its restart.

**Where it breaks.** At default effort 2.2% were partial at 5,000 a second, and of 15,000 only 12,600 were answered in full. With `beam` 190, 85,700 of 100,000 were, with a fifth of the cores idle. The generators were late too by then.

**`check` did not finish** in the eight minutes that were left ([bug 720](bug-720-check-at-two-billion.md)). So nothing has shown that every row and write of this run is there.

## What stands in the way

- **No setting gave both recall 0.95 and under three hand-offs.** Against the default's answers to 600 queries, `beam` 60, 100, 130, 170 and 250 found 0.867, 0.919, 0.937, 0.957 and 0.972.
- **The default works too hard for most queries, and barely hard enough for the sparsest.** Nine searches in ten were at rung 4 and none lower, where at 42M nearly all earned rung 1. That took four times the CPU of `beam` 190.
  We first took it for waste. But `beam` 190 gives the sparsest tenth 0.842, and the other nine 0.973. So the gain would be in telling them apart, or in better edges for the sparsest. We did not count how much of their 0.938 is due to partial replies.
- **Searches wait for messages, not for cores.** The first holder walks for under a millisecond. The tunnel, the kernel and "other" together took more CPU than the servers did.
- **Linking needs every server's answers, so the slowest sets the pace.** Loans move the work, but [not the codes](two-billion.md#one-slow-machine-set-the-pace). With no idle time it would take about 900 s.
- **Rows take 4.5 times their limit,** for the same reason. More senders, or more batches under way from each, should hide a slow server. Neither was tried.
