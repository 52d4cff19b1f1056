# Where the time goes on one host

**At 10M the rated load is 30,900 searches a second, under a fifth of the limit. At 100M there was none:** 0.15% of searches were partial at every rate down to 3,750.

**Method.** One release build of 778dea0f, with [the report](../docs/bench.md#where-the-time-goes) added, on 32 cores of an AMD EPYC without AVX-512, which ran nothing else. Ten servers shared files, with f16 vectors and skewed traffic.
At 100M each had 11 GiB, and all were restarted after the import. Each figure is one run. The machine could be had for 15 minutes at a time, restart and scoring included, so **the long hold lasted 589 s, and not 900.**

    trellis cluster up --dir c --servers 10 --share-files --memory 11GiB
    trellis bench load --rows 100M --datatype f16 --seed 730101        # 730102 at 10M
    trellis bench rated --traffic skewed --from 30k --probe-seconds 4 --warm-up 1 --seconds 10     # 30 at 10M
    trellis bench run --rate 19k --traffic skewed --seconds 589 --samples 4000

## The holds, beside the limit

| With 10% inserts and 5% deletes | 10M, 30 s | 100M, 589 s |
|---|---|---|
| Searches a second | 30,894 | 19,000, **not held** |
| The limit, by estimate | 166,000 | 152,000 |
| p50, p99, p99.9, ms | 3.8, 10.2, 19.1 | 5.0, **34.5**, the deadline |
| Partial or failed | 0.004% | **0.54%** |
| Wrong answers | 0 | 0 |
| Recall; sparsest tenth, with a failure as 0 | 0.983; 0.976 | 0.978; 0.952 |
| Steps; hand-offs; codes scanned | 159; 0.50; 2,340 | 194; 0.53; 4,218 |
| Servers' µs a search; the generator's | 578; 51 | 1,080; 80 |
| Searches alone, flat out: a second; µs | 57,800; 454 | 42,300; 663 |
| Rungs | 92% at 1, 6% at 3, 1.6% higher | 93% at 2, 5.5% at 3 or 4, 0.9% at 5, **0.37% at 7** |

The limit is 32 busy cores over the least CPU that a search could take. A step took 0.5 µs in our quickest prototype, and [the steps cannot be cut by much](what-the-margin-buys.md). To that we add estimates of 60 µs for the rest of a search,
33 for its writes on three replicas, and 20 for the client. That is 193 µs at 10M and 211 at 100M. Neither the disk nor the network is near a limit.

## Single searches

| ms, as the client sees it | 10M: typical | Slowest 1% | 100M: typical | Slowest 1% |
|---|---|---|---|---|
| The generator's lateness | 0.46 | 0.58 | 0.51 | 2.01 |
| The client's batching, and sockets at both ends | **1.48** | 2.30 | **1.79** | 6.10 |
| In the coordinator's queues | 0.62 | **3.59** | 0.84 | **9.41** |
| At its gate | 0.05 | 0.77 | 0.14 | 4.21 |
| Walking there | 0.21 | 1.72 | 0.34 | 3.20 |
| Waiting for its leases | 0.66 | 0.03 | 0.69 | 0.01 |
| Hand-offs, with all that later holders did | 0.35 | **4.87** | 0.71 | 5.14 |
| In searches that failed, and so have no trace | | 0.01 | | **14.91** |
| All | 3.83 | 13.86 | 5.01 | 45.00 |
| Steps; hand-offs | 122; 0.24 | 645; 2.8 | 159; 0.39 | 528; 0.9, with a failure as 0 |

## Threads

These are the mean numbers of the servers' threads in each state. The generator took about 1.5 cores more.

| | 10M: user | Kernel | Waiting for a core | On disk | 100M: user | Kernel | Waiting for a core | On disk |
|---|---|---|---|---|---|---|---|---|
| 40 search threads | 12.59 | 1.75 | 3.12 | 0 | 13.82 | 1.68 | 6.47 | 0 |
| 10 control threads | 1.71 | 0.27 | 0.45 | 0 | 2.00 | 0.45 | 0.75 | 0 |
| Others, such as linking | 1.75 | 0.04 | not counted | 0 | 1.37 | 0.02 | not counted | 0.04 |
| Jobs: log, lookups, checkpoints, scans | 0.05 | 0.14 | 0.10 | 0.16 | 0.51 | 0.63 | 1.54 | 2.93 |
| Trials | 0.19 | 0 | 0.02 | 0.02 | 0.03 | 0 | 0.02 | 0 |

The rest of the time they slept: 22.5 search threads at 10M, and 18.0 at 100M. So 12 and 10 cores were idle while threads waited for one, since each server keeps to five.
The machine sent 186 MB/s in 123,000 packets at 10M, which is 6 KB and 4 packets a search with its writes, and 145 MB/s in 96,000 at 100M.

## Why the last were last

- **No server was slower or had more work.** At 100M each took 2.02 to 2.10 cores, and expanded 217M to 241M vertices. At 10M the busiest took 1.06 times the mean. The machine paused for 0.5 core-seconds in the long hold.
- **At 10M the slowest 1% are the long searches.** They take five times the usual steps, and wait in a queue at each of four servers. Of the slow searches in bursts, 77% and then 94% followed a control thread that waited for a walk at the gate.
- **At 100M, 0.37% of searches were sent to the fallback,** which often cannot finish there, and fills the queues meanwhile. [The cause, and the change](what-the-margin-buys.md#the-fallback-at-100m). Apart from those, 4 s at 21,200 had a p99 of 13.5 ms, and at 30,000 of 45.
- **From the eighth minute the hold was worse.** p99 by minute was 27, 26, 21, 19, 19, 17, 20, 50, 46 and 50 ms, and a search's CPU rose from about 1,000 to 1,240 µs. Over the hold 0.9% of writes were refused,
  and an insert wrote 39 KB, against 8 KB at 10M. We take that for checkpoints or merges, and did not find out which.

## The imports

| Phase | 10M: s | Cores computing | 100M: s | Cores computing |
|---|---|---|---|---|
| Planning | 6 | 17% | 37 | 25% |
| Sending rows | 6 | 76% | 93 | 81% |
| Ordering cells | 5 | 96% | 49 | 97% |
| Linking | 64 | 97% | **968** | 97% |
| Writing partitions | 8 | 33%, and 22% on disk | 96 | 29%, and 25% on disk |
| Copying replicas, and trials | 12 | 79% | 86 | 90% |
| All | 100 | | **1,329** | |

The aim at 100M is 900 s. The import took 37,400 s of CPU, which 32 cores need 1,170 s for, so only less work in linking can reach it. Each server's own finishing time was not recorded. In linking all cores together idled for 971 s, so its tail is at most about half a minute.

## After a restart

[Two earlier runs](runs-of-b01cb7d9.md) were far worse after a restart. Here the second rated load at 10M was 30,470, held for 20 s, against 30,894. So the restart is not the cause. Two things that the runs do show:

- **The collection ages.** After the first run's writes a search took 165 steps and 0.54 hand-offs, up from 159 and 0.50, and 4% more CPU. The earlier runs had written several times as much.
- **p99 is erratic near the limit.** Probes of 4 s gave 20.4 ms at 31,800 and 10.1 at 32,800, and 34 and then 12 at 37,900. Each trial has another hot region, and the 1.6% of long searches straddle the 99th percentile.

## Again at f9f734c1

This is the best of [three rounds](runs-of-f9f734c1.md) at 10M: 32,258 a second for 60 s, at 541 µs a search and 50 for the generator. Little has moved but the writes' CPU.

| ms | Lateness | Batching and sockets | Queues | Gate | Walking | Leases | Hand-offs | All | Steps; hand-offs |
|---|---|---|---|---|---|---|---|---|---|
| Typical | 0.48 | 1.49 | 0.64 | 0.08 | 0.20 | 0.62 | 0.42 | 3.94 | 126; 0.28 |
| Slowest 1% | 0.84 | 2.60 | 3.98 | 1.28 | 1.29 | 0.03 | 4.52 | 14.55 | 514; 2.2 |

| Threads | User | Kernel | Waiting for a core | On disk |
|---|---|---|---|---|
| Search | 12.65 | 1.70 | 3.31 | 0 |
| Control | 1.26 | 0.35 | 0.41 | 0 |
| Others, such as linking | 0.98 | 0.05 | not counted | 0 |
| Jobs | 0.04 | 0.07 | 0.07 | 0.32 |
| Trials | 0.34 | 0.01 | 0.05 | 0 |

The machine sent 191 MB/s in 113,000 packets. Of the slow searches in bursts, 45% followed a wait for a walk at the gate, and 41% a late generator.

## What stands in the way

- **The rated load comes with over a third of the cores idle.** It is set by the queues that the long searches meet in series, and not by the CPU.
- **A search cannot be asked to do much less.** [Cheaper rungs](what-the-margin-buys.md) save 6%, and the sparsest tenth rules out more than 17%.
- **The generator was left as it is.** It takes 1.6 cores at 10M, and its lateness is 0.6 of the slowest searches' 13.9 ms. In one profile on a busy host, making queries was its largest part at about a tenth, and no other function had over 5%.
  Its probes for the machine's pauses, which are not counted as its CPU, there took as much as its connections did.
