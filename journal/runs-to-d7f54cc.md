# Every benchmark run up to d7f54cc

This is the record of the runs up to that release, including the targets that were missed. [docs/benchmarks.md](../docs/benchmarks.md) has the method and the current figures. The results use
these terms:

- The **mixed workload** is top-ten searches together with inserts and deletes. The plots and `trellis bench` call it the
  main job.
- The **rated load** is the highest rate of that workload that meets [all of our
  conditions](../docs/benchmarks.md#method) on recall, latency and failures. It is found by short **probes**, and
  counts only after a **hold**: a run of a minute or more at one rate. The column "Met" says whether a run met the
  conditions.
- There are two [memory profiles](../docs/benchmarks.md#method). In **ssd**, a server's memory is limited to about a quarter of
  its index. In **warm**, everything is cached.
- **Flat out** means a closed loop, with a fixed number of searches in flight. A latency that is given as "the deadline"
  means that searches at that percentile timed out or failed.
- A seven-character hash is the commit that was measured, and `baseline` is the first complete version. Older commits
  **calibrated** one beam width for each collection, where now each search decides for itself.

[ARCHITECTURE.md](../ARCHITECTURE.md#words) defines Trellis's own words, such as cell and hand-off.

## Results

Unless a section says otherwise, *the host* is one virtual machine: 32 cores of a Xeon, 128 GB, and one disk that does about
110,000 random reads a second. The load generator runs on it too, and the loopback round trip is 0.02 ms. There are always
three replicas. [journal/where-it-stands.md](where-it-stands.md) says what limits these figures.

| Aim | Measured | |
|---|---|---|
| [The rated load against `baseline`](#against-the-baseline), 10M | ssd 10,300 against 5,040; warm 37,800 against 9,980 | |
| [The ssd profile for ten minutes](#10m-on-the-host-in-the-ssd-profile) | 10,000 a second failed 0.14%, against 0.1% | missed |
| [50,000 a second at 100M on one host](#100m-on-the-host) | 18,600 for a minute | missed |
| [The same at 10M, with the present code](#the-present-code) | 10,000 for 20 s. At 20,000 a tenth fail | missed |
| [50,000 a second at 100M on 40 machines](#separate-machines), with p99 under 15 ms | 42,000 with even traffic and p99 134 ms | missed |
| [1.7 times the load on 20 machines as on 10](#separate-machines) | 1.68 by medians and 1.78 by means, at a deadline of 250 ms, before the stopping rule. [On one host, with the present code](#scaling): 1.39 to 1.55 | missed |
| 1.6 times the load on 40 as on 20 | 1.2 to 1.45 when grown to 40; 1.92 for an import at 8c95db7 | missed when grown |
| [Half of faiss's CPU, and 1.5 times its rate](#beside-faiss) | 0.43 to 0.47, and 1.8 to 1.9 | met |
| [Twice DiskANN's rate](#beside-diskann) | 2.4 | met |
| [Five times the rate of searching all shards](#beside-shards) | 3.0 warm, 3.5 in the ssd profile | missed |
| [p99 under 15 ms while a server is lost](#through-faults) | 17 and 24 ms | missed |
| At most 30 reads a search at 10M, and 45 at 100M | 7 to 9, and 13 to 14 | met |
| At most 40 KB written for an insert | 17 and 28 KB over ten minutes | met |
| [Growth from nothing to 10M](#growth), within 1.3 times an import's work | 1.17 | met |
| [Growth from 10 servers to 20](#growth), to 0.9 of an import's throughput | 0.89 | missed |

| | |
|---|---|
| ![Throughput against recall, for Trellis and its peers](plots/recall.svg) | ![Latency against load, in both profiles](plots/latency.svg) |
| ![Throughput against the number of servers](plots/scaling.svg) | ![Latency while a server is killed or frozen](plots/failure.svg) |

The points are in [plots/](plots).

### The present code

This compares cc1b5db with 6564c74. The fix of W19 came later, and changes only searches under the dot product, which these are not.
**The figures are of all the fixes in between together.** Of those,
[confirming leases](#confirming-leases) was also timed alone, and cost about as much. The two builds ran alternately, three times each, on a
32-core EPYC virtual machine that ran nothing else.

#### Load

This is the set-up of `scripts/known-issue-load`, with 10M vectors on 10 warm servers, but each rate was held for 20 s. Each build imported once, and its
runs wrote to that collection in turn.

    trellis cluster up --dir c --servers 10 --base-port 7700 --memory 4GiB --share-files
    trellis bench load --rows 10M --seed 80211 && trellis cluster down --dir c

    trellis cluster start --dir c     # each run begins here
    trellis bench run --concurrency 240 --inserts 0 --deletes 0 --deadline-ms 1000 --warm-up 25 --seconds 10 --samples 2000
    for rate in 500 10000 20000 50000; do trellis bench run --rate $rate --seconds 20 --samples 1000; done
    trellis check --collection bench && trellis cluster down --dir c

| | cc1b5db | 6564c74 |
|---|---|---|
| Flat out: searches a second | 30,886, 30,455, 29,138 | **23,647, 22,108, 23,380** |
| ... servers' CPU a search, µs | 829, 844, 878 | **1,013, 1,063, 1,037** |
| ... of that, the search threads' in the kernel | 71, 69, 75 | 154, 164, 149 |
| ... recall | 0.975, 0.978, 0.974 | 0.977, 0.974, 0.976 |
| Mixed, 500 a second: p50; p99 in ms; failed | 1.3, 1.3, 1.4; 7.8, 7.3, 8.2; none | 2.2, 2.5, 2.4; 9.8, 10.6, 9.8; none |
| ... 10,000 | 1.7, 1.5, 1.6; 10.6, 9.3, 9.8; one search | **3.7, 3.7, 3.5; 14.3, 14.2, 13.6**; none |
| ... 20,000 | 8.4, 9.4, 8.8; 39, then the deadline; 0.4%, 7.8%, 3.5% | 16, 16, 16; the deadline; **10.1%, 10.8%, 8.5%** |
| ... 50,000 | the deadline; 68%, 70%, 69% | the deadline; 74%, 74%, 73% |
| Full replies a second, at 20,000 | 19,910, 18,435, 19,296 | 17,973, 17,833, 18,301 |
| ... 50,000 | 15,928, 15,227, 15,301 | 13,141, 13,182, 13,450 |
| CPU a search with its writes, µs, at 500 | 7,214, 7,187, 7,558 | 7,839, 8,259, 8,044 |
| ... 10,000 | 1,501, 1,418, 1,468 | 1,834, 1,837, 1,806 |
| Writes of ten points: p50; p99 in ms, at 500 | 16, 14, 16; 30, 25, 25 | 16, 16, 16; 25, 27, 27 |
| ... 10,000 | 33, 28, 30; 57, 46, 48 | 39, 39, 37; 59, 62, 55 |
| ... 20,000 | 116, 127, 121; 162, 188, 177 | 115, 119, 118; 162, 168, 169 |
| Writes refused, at 20,000 | 0.3%, 1.8%, 1.0% | 2.0%, 2.2%, 1.7% |
| ... 50,000 | 47%, 48%, 48% | 50%, 50%, 50% |
| Import of 10M, once, in seconds | 168 | 153 |
| Seconds in a run that the machine's cores waited for its host | 6.8, 16.2, 11.1 | 11.8, 14.7, 2.0 |

By the medians, **a search takes 23% more CPU, and the cluster answers 23% fewer flat out.** The median search takes 1 ms longer at 500 a second, and 2 ms at
10,000. Both builds met every condition at those two rates, though 6564c74 has little to spare, and 20 s is too short to establish a rated load.
No answer was wrong, no write's outcome was unknown, and every `check` passed.

Neither build holds 20,000 a second. Most of the waiting in cc1b5db's second run fell at that rate, so its 7.8% overstates. Even its best run is worse than those of
0388d26 [below](#the-cost-of-the-fixes), which were shorter and on another machine. We do not know how much of that is the code.

#### Scaling

This is the set-up of `scripts/known-issue-scaling`, whose three rounds were run in turn for the two builds. It has 10M vectors, one core for each
server, and searches alone, flat out for 25 s after as long a warm-up. Two clusters of ten run at once, and their figures are means.

    scripts/known-issue-scaling --binary BUILD

| | cc1b5db | 6564c74 |
|---|---|---|
| 10 servers: searches a second | 10,619, 11,847, 10,931 | 8,863, 8,881, 9,858 |
| ... servers' CPU a search, µs | 905, 812, 878 | 1,017, 1,016, 907 |
| ... cores busy | 9.6 | 9.0 |
| 20 servers: searches a second | 16,361, 16,081, 18,880 | 13,757, 12,431, 13,698 |
| ... servers' CPU a search, µs | 1,162, 1,179, 1,004 | 1,302, 1,444, 1,303 |
| ... cores busy | 19.0 | 17.8 to 17.9 |
| 20 over 10, in each round | 1.54, 1.36, 1.73 | **1.55, 1.40, 1.39** |
| ... by the median rates | 1.50 | **1.54** |
| Recall, on 10; on 20 | 0.976 to 0.978; 0.974 | 0.976; 0.973 to 0.975 |
| Seconds that the machine's cores waited for its host, on 10 | 2.0, 1.0, 1.2 | 8.9, 2.6, 0.5 |
| ... on 20 | 14.0, 2.4, 0.8 | 1.2, 8.2, 1.3 |

**Both builds miss 1.7.** By the medians, 6564c74 answers 19% fewer searches on ten servers, and 16% fewer on twenty. The ratio differs too much from round to round
to say whether the fixes changed it: cc1b5db gave 1.36 and 1.73 in two rounds with little waiting. No search failed, and no answer was wrong.

### The cost of the fixes

This compares e9ff9b4 with 0388d26, which has most of the fixes in `journal/bug-*.md`. **The figures are of all those fixes together.** That
of A1, and later mends, came after 0388d26. The two builds ran alternately on an idle 32-core EPYC, three times each, with 10M vectors on 10 warm
servers. Each build imported once, and its runs wrote to that collection in turn.

    trellis cluster up --dir c --servers 10 --base-port 7700 --memory 4GiB --share-files
    trellis bench load --rows 10M --seed 80211 && trellis cluster down --dir c

    trellis cluster start --dir c     # each run begins here
    trellis bench run --concurrency 240 --inserts 0 --deletes 0 --deadline-ms 1000 --warm-up 18 --seconds 8 --samples 1000
    for rate in 500 10000 20000; do trellis bench run --rate $rate --warm-up 1 --seconds 12 --samples 0; done
    trellis check --collection bench && trellis cluster down --dir c

    trellis cluster up --dir s --servers 10 --base-port 7700 --memory 4GiB --share-files
    trellis bench load --rows 500k --seed 80212 --state s/b.json
    trellis bench run --state s/b.json --rate 100 --inserts 40k --deletes 0 --write-batch 100 --warm-up 0 --seconds 6 --samples 0
    trellis check --collection bench && trellis cluster down --dir s && rm -r s

| | e9ff9b4 | 0388d26 |
|---|---|---|
| Flat out: searches a second | 32,911, 32,740, 32,138 | 33,505, 32,522, 32,008 |
| ... servers' CPU a search, µs | 754, 757, 758 | 744, 776, 787 |
| ... recall | 0.974, 0.976, 0.977 | 0.978, 0.977, 0.974 |
| Mixed, 500 a second: p99 in ms; failed | 10.0, 8.7, 8.9; none | 10.2, 10.0, 10.6; none |
| ... 10,000 | 13.1, 9.8, 9.4; none | 10.4, 10.0, 10.2; none |
| ... 20,000 | 38, 34, 29; 0.50%, 0.33%, 0.16% | **21, 27, 25; 0.002%, 0.03%, 0.03%** |
| CPU a search with its writes, µs, at 500 | 6,668, 6,268, 6,282 | 6,790, 6,585, 6,950 |
| ... 10,000 | 1,263, 1,261, 1,253 | 1,328, 1,291, 1,357 |
| ... 20,000 | 1,072, 1,065, 1,032 | 1,066, 1,099, 1,083 |
| Writes of ten points: p50; p99 in ms, at 500 | 12.7, 11.1, 11.8; 37, 25, 30 | 11.5, 11.1, 12.4; 24, 28, 22 |
| ... 10,000 | 18.5, 17.7, 16.8; 40, 35, 35 | **21.9, 20.4, 23.1**; 39, 36, 40 |
| ... 20,000 | 71, 71, 64; 113, 115, 103 | **80, 86, 83**; 114, 122, 118 |
| A burst of 240,000 inserts in 6 s: saved | 232,059, 237,049, 238,100 | 229,723, 230,256, 236,160 |
| ... p50 in seconds | 3.3, 2.8, 2.9 | 4.2, 3.6, 3.1 |
| ... seconds for `check` afterwards | 0.9, 0.8, 1.2 | 1.6, 1.9, 7.0 |
| Import of 10M, once, in seconds | 162 | 159 |
| Import of 500,000 | 6.9, 6.5, 6.6 | 6.7, 7.0, 7.0 |
| Start of all ten servers | 2.0, 2.3, 2.4 | 2.4, 2.4, 2.8 |
| `check` of 10M | 3.7, 3.6, 3.4 | **15.1, 16.7, 16.2** |

Searching flat out and importing cost what they did, and at 20,000 a second the tail is shorter. Two things are clearly worse. We give their
causes from reading the code, and timed no build in between:

- **`check` takes 4.5 times as long.** It now reads every live record, to compare it with the directory ([L9](bug-L9-import-bit-flip.md)).
- **Under load the median write takes about a fifth longer,** and the mixed workload up to 8% more CPU. The likely cause is that messages
  between partitions wait for their entry to settle ([W1](bug-W1-unsettled-outbox.md)).

The burst is more than either build can take, and the rest of it was refused, but for four writes whose outcome was unknown at 0388d26. With the
4 to 5 s that the last answers took, both saved roughly 22,000 inserts a second. No rate of writes was held for longer.

#### The later fixes

This compares 28a1cac with b02cb37 in the same way, but with **5M vectors,** so its figures cannot be set beside those above. They are again of all
the fixes in between together. The 33 commits from 0388d26 to 28a1cac, and those after b02cb37, are in neither comparison.

    trellis cluster up --dir c --servers 10 --base-port 7700 --memory 4GiB --share-files
    trellis bench load --rows 5M --seed 80213 && trellis cluster down --dir c
    trellis cluster up --dir s --servers 3 --base-port 7700 --memory 256MiB
    trellis bench load --rows 200k --seed 80214 --state s/b.json && trellis cluster down --dir s

    trellis cluster start --dir c     # each run begins here
    trellis bench run --concurrency 240 --inserts 0 --deletes 0 --deadline-ms 1000 --warm-up 14 --seconds 8 --samples 1000
    for rate in 10000 20000; do trellis bench run --rate $rate --warm-up 1 --seconds 12 --samples 0; done
    trellis cluster down --dir c && time trellis cluster start --dir c && trellis cluster down --dir c

    trellis cluster start --dir s
    trellis bench run --state s/b.json --concurrency 72 --inserts 0 --deletes 0 --deadline-ms 1000 --warm-up 2 --seconds 4 --samples 1000
    trellis bench run --state s/b.json --rate 2000 --inserts 2000 --deletes 1000 --warm-up 1 --seconds 5 --samples 0
    trellis cluster down --dir s

| | 28a1cac | b02cb37 |
|---|---|---|
| Flat out: searches a second | 39,270, 39,065, 37,436 | 37,420, 37,566, 37,493 |
| ... servers' CPU a search, µs | 630, 633, 653 | 663, 663, 658 |
| ... recall | 0.976, 0.976, 0.975 | 0.979, 0.974, 0.977 |
| Mixed, 10,000 a second: p99 in ms; failed | 8.5, 8.3, 8.9; none | 8.8, 8.8, 9.4; none |
| ... 20,000 | 10.6, 10.1, 12.2; none | 11.7, 12.0, 12.3; none |
| CPU a search with its writes, µs, at 10,000 | 1,148, 1,168, 1,220 | 1,226, 1,191, 1,251 |
| ... 20,000 | 943, 944, 967 | 970, 985, 984 |
| Writes of ten points: p50; p99 in ms, at 10,000 | 15.0, 15.2, 16.5; 32, 30, 29 | 16.6, 15.8, 17.4; 31, 32, 35 |
| ... 20,000 | 48, 46, 55; 69, 69, 85 | 54, 57, 58; 79, 83, 86 |
| Restart of all ten after the writes, in seconds | 1.4, 1.5, 1.7 | 1.4, 1.6, 1.7 |
| Import of 5M, once, in seconds | 64 | 60 |
| Three servers of 256 MiB, flat out: searches a second | 57,195, 57,514, 53,753 | **34,438, 30,740, 29,322** |
| ... servers' CPU a search, µs | 295, 307, 335 | **540, 601, 626** |
| ... recall | 0.996, 0.996, 0.996 | 0.997, 0.997, 0.996 |
| ... mixed: p99 in ms; failed | 4.5, 4.7, 5.8; none | 5.6, 5.8, 6.5; none |
| ... its writes: p50; p99 in ms | 19, 19, 22; 34, 34, 44 | 22, 26, 26; 40, 48, 47 |

- **Servers of 256 MiB answer 46% fewer searches flat out,** with twice the CPU for each and the same number of steps. The cause was that below
  384 MiB all threads shared one arena of glibc's allocator. They no longer do, which [has won most of it back](bug-H13-small-servers-exceed-memory.md).
- Servers of 4 GiB take 4 to 5% more CPU for a search, by the medians, and answer 4% fewer flat out. At 20,000 a second a write takes about a fifth
  longer. These are less sure: the third run of 28a1cac, during which the host held back more CPU, was about as slow.

Every write was saved, and no answer was wrong.

#### Witnesses before a commit, and the hold for long vectors

This compares eacbf59 with 1055a45, three alternating runs each. The two fixes in between that touch a write are L16's and W15's.

    trellis cluster up --dir c --servers 5 --base-port 7700 --memory 1GiB
    trellis bench load --rows 100k --metric $m --collection $m          # for l2 and dot
    trellis bench run --collection $m --rate 500 --inserts 2000 --deletes 0 --warm-up 1 --seconds 8 --samples 0

| Writes of ten points: p50; p99 in ms | eacbf59 | 1055a45 |
|---|---|---|
| `l2` | 14.9, 14.1, 14.9; 24, 22, 23 | 16.9, 16.4, 16.3; 25, 25, 24 |
| `dot` | 14.8, 14.3, 14.7; 23, 24, 23 | 17.6, 16.6, 16.6; 28, 27, 26 |
| `l2`, from 4 s after one server was killed | 18.6, 17.2, 17.5; 27, 26, 27 | **25.4, 27.0, 25.2**; 37, 37, 35 |

A write takes about 2 ms longer, or 8 with a server down. Every write was saved. Few of these vectors are long, so this does not show the worst of the hold.

#### The fixes up to 7ee10eb

This compares 1055a45 with 7ee10eb by the commands of [the later fixes](#the-later-fixes), with seed 80215 and 10 s at each rate, and the burst of the first table.
In between are the second fixes of W2, W3, W5, W6, A1, S8 and H13. Format 5 and A11 to A13 came later. There were no API keys, so S8's shares were not in use.

| | 1055a45 | 7ee10eb |
|---|---|---|
| Flat out: searches a second | 33,745, 36,814, 36,862 | 33,201, 35,102, 35,076 |
| ... servers' CPU a search, µs | 699, 670, 670 | 729, 705, 711 |
| ... recall | 0.976, 0.977, 0.978 | 0.976, 0.975, 0.979 |
| Mixed, 10,000 a second: p99 in ms; failed | 8.6, 7.6, 7.4; none | 8.5, 7.7, 8.0; none |
| ... 20,000 | 50, 13.4, 12.4; 4.5%, none, none | 17.2, 12.0, 13.9; 0.001%, none, none |
| Median write of ten points in ms, at 10,000 | 23, 21, 20 | 23, 20, 22 |
| ... 20,000 | 125, 75, 68 | 85, 68, 75 |
| A burst of 40,000 inserts a second: saved a second | 38,516, 38,244, 39,001 | 38,526, 38,149, 37,734 |
| Three servers of 256 MiB, flat out: searches a second | 32,415, 31,376, 33,527 | **50,548, 52,840, 51,536** |
| ... servers' CPU a search, µs | 581, 598, 570 | **361, 352, 347** |

The host held back CPU during the first run of each build. A search takes about 5% more CPU flat out. Small servers have won back most of what
one arena had cost them ([H13](bug-H13-small-servers-exceed-memory.md)). No answer was wrong.

#### Confirming leases

These compare builds that differ only in [W9's fix](bug-W9-admitted.md), 2182156, three alternating runs each on an idle 32-core EPYC. The first two clusters are those of
[the later fixes](#the-later-fixes), with 3M vectors and 8 s at each rate. The third is six servers of 1 GiB on 12 cores, with 400,000 vectors and 4 to 6 s at each rate.

| | Before | After |
|---|---|---|
| Ten servers, flat out: searches a second | 39,033, 36,194, 38,632 | **26,467, 29,101, 28,986** |
| ... servers' CPU a search, µs | 637, 668, 641 | 868, 803, 811 |
| Mixed, 10,000 a second: p50; p99 in ms; failed | 1.5, 1.3, 1.5; 9.6, 8.1, 8.7; none | 3.2, 2.6, 3.0; 13.5, 11.5, 13.4; none |
| ... 20,000: p99 in ms; failed | 22, 18, 18; 0.03%, 0.007%, 0.003% | **50, 36, 45; 1.1%, 0.2%, 0.7%** |
| Three servers of 256 MiB, flat out: searches a second | 45,645, 48,782, 47,318 | **30,925, 31,952, 28,359** |
| Six servers, flat out: searches a second | 27,345, 28,263, 25,095 | 21,774, 21,433, 19,284 |
| ... offered 40,000 a second: full replies a second | 27,387, 25,091, 26,972 | 25,529, 23,460, 22,815 |
| ... offered 80,000 | 21,469, 19,386, 20,423 | 19,665, 18,106, 18,869 |
| ... mixed at 5,000, while one is frozen: p99 in ms; failed | 4.9, 4.5, 4.7; none | 7.0, 7.7, 8.1; none |

A search takes about a quarter more CPU, and about 1 ms longer. Ten servers no longer hold 20,000 a second. The costly searches of `word-sums-with-copies`, `attention-keys` and
`unit-rows`, in `tests/hard`, were cut short no more often: 18 of 22,680 before, and 22 after.

### The cost of the stopping rule

**The figures in the later sections are of commit 48edeca or earlier,** when one beam width was calibrated for each collection. This
compares that commit with 12996a2, alternately on an idle 32-core EPYC: 10M vectors on 10 warm servers, searches alone, flat out.

    trellis cluster up --dir c --servers 10 --base-port 7700 --memory 4GiB --share-files
    trellis bench load --rows 10M --seed 70113
    trellis cluster down --dir c && trellis cluster start --dir c     # before each run
    trellis bench run --concurrency 240 --inserts 0 --deletes 0 --deadline-ms 1000 --warm-up 18 --seconds 10 --samples 2000

| | Searches a second | Servers' CPU a search, µs | Recall | Steps | Hand-offs |
|---|---|---|---|---|---|
| 48edeca | 65,264, 71,365, 70,720 | 349, 330, 337 | 0.966 to 0.968 | 81 to 84 | 0.44 |
| 12996a2 | 27,184, 29,062, 27,016 | 954, 911, 972 | 0.985 to 0.987 | 117 to 118, and 14,000 codes scanned | 0.63 |

The rule was then [fitted again](stopping.md#the-second-fit). These runs alternate on another 32-core EPYC, by the same commands:

| | Searches a second | Servers' CPU a search, µs | Recall | Steps | Hand-offs |
|---|---|---|---|---|---|
| 2792cd6, which searches as 12996a2 does | 28,816, 29,118, 28,537 | 834, 855, 850 | 0.985 to 0.987 | 118, and 14,000 codes scanned | 0.64 |
| 86a021a | 33,223, 32,012, 31,960 | 691, 720, 730 | 0.976 to 0.978 | 93 to 94, and 9,400 | 0.60 |

The aim was at most 5% more CPU than 48edeca. It takes 2.1 times as much, or 2.4 if the two machines are compared by the build that both ran, so that is **missed**.

### 10M on the host, in the ssd profile

At 5dfd7ee, seed 7311: 10 servers, f32, 660 MiB each, and even traffic. With a cold cache, new queries got recall 0.972 and
made 12.1 reads each.

    scripts/measure --rows 10M --profile ssd --traffic --keep
    trellis bench rated --from 10k --prime-seconds 40
    trellis bench run --rate 10k --seconds 600 --samples 12000

These are all the trials, in order. The memory limit was not raised as the inserts made the data grow.

| Searches/s | Seconds | Recall | p50, p99, p99.9 in ms | Failed | CPU a search | Reads | Write p99 | Written an insert | Met |
|---|---|---|---|---|---|---|---|---|---|
| 10,000 | 6 | | 1.4, 5.4, 8.7 | none | 886 µs | 6.6 | 15 | 34 KB | a probe |
| 16,000 | 6 | | 5.7, the deadline | 3.75% | 842 | 6.7 | 53 | 16 | no |
| 12,649 | 6 | | 2.2, 9.4, 16 | none | 944 | 6.8 | 24 | 26 | a probe |
| 14,226 | 6 | | 4.0, the deadline | 1.11% | 949 | 6.9 | 48 | 19 | no |
| 13,415 | 6 | | 6.1, the deadline | 3.07% | 985 | 7.0 | 49 | 24 | no |
| 13,026 | 6 | | 2.6, 11.0, 15 | none | 975 | 7.0 | 29 | 20 | a probe |
| 13,026 | 60 | | 2.0, 16.4, the deadline | 0.17% | 885 | 7.2 | 36 | 17 | no |
| 12,114 | 60 | | 1.6, 12.3, the deadline | 0.24% | 842 | 7.4 | 29 | 20 | no |
| **11,072** | 60 | 0.964 | 1.6, 7.5, 13.7 | none | 870 | 7.6 | 20 | 18 | **yes** |
| 10,000 | **600** | 0.962 | 1.9, 11.5, the deadline | 0.14% | 970 | 8.1 | 27 | 28 | **no** |

**The ten-minute hold missed the limit of 0.1% on failures,** and met every other condition. Nearly all of the failures came
in a dozen bursts of under a second each, whose cause was not traced. No lower rate was tried. All 900,000 writes were saved.
A stored vector took 214 B of RAM and 595 B of disk, and no server used more than 646 MiB.

A search took 0.42 hand-offs, and the busiest server did 1.06 times the mean work. At 34c4c71 no hold had passed on this machine,
even at 7,000 a second: [journal/bursts.md](bursts.md) says why. Skewed traffic was not run again. At 100M, on separate
machines, a search makes 12 to 15 reads.

### 100M on the host

Seed 7301: 10 servers with four threads and 10.5 GiB each, f16, in the warm profile, with skewed traffic. Replicas shared
their files but not their memory. The import, at 0514721, took at most 44 GB of disk, and 1,675 s while the host was also
doing other work. On the idle host it has taken 1,240 s. At 8c95db7 a killed server, with its 30M vectors, was ready again in
4.5 s. Restarting all ten together takes 44 s.

    scripts/measure --rows 100M --profile warm --datatype f16 --share-files --threads 4 --traffic skewed --from 20k --keep
    trellis bench run --traffic skewed --rate 17500 --seconds 600 --samples 6000

| At 5dfd7ee: searches/s | Seconds | Recall | p50, p99, p99.9 in ms | Failed | CPU a search | Write p99 | Met |
|---|---|---|---|---|---|---|---|
| 20,000 | 6 | | 2.6, 11.8, 19 | none | 993 µs | 54 | a probe |
| 32,000 | 6 | | 6.0, 32, the deadline | 0.86% | 711 | 179 | no |
| 25,298 | 6 | | 4.6, 17.8, 26 | none | 867 | 116 | no |
| 22,494 | 6 | | 3.2, 30, 47 | 0.06% | 911 | 73 | no |
| 21,210 | 6 | | 3.6, 16.9, 26 | none | 954 | 68 | no |
| 20,596, twice | 6 | | 2.4, 20.8, 34; 2.4, 17.2, 35 | none | 932, 940 | 50, 46 | no |
| 20,000 | 60 | | 1.5, 15.3, 47 | 0.08% | 880 | 46 | no |
| **18,600** | 60 | 0.965 | 1.5, 11.7, 44 | 0.06% | 925 | 41 | **yes** |
| 17,500 | **600** | 0.960 | 2.0, 28, 62 | 0.22% | 1,030 | 96 | **no** |
| 50,000 | 6 | | the deadline | 54% | | 739 | no |

So **50,000 a second is missed** by a factor of 2.7, and **no rate has been held here for ten minutes.** The ten-minute hold
saved all of its 1.6M writes, and wrote 17 KB for an insert. It took 0.26 hand-offs a search and 370 B of RAM a stored
vector. Its failed searches came in about sixty short bursts, whose cause was not traced. At 8c95db7 the rated load was
17,811, but that minute may have ended before any deleted vectors were being freed.

The host's speed is not steady. Searches without writes, with 320 in flight and 100 steps each, ran at 48,200 a second and
504 µs of CPU each. A quarter of an hour later they ran at 41,300 and 591 µs. At 8c95db7 they had run at 44,400, with 130
steps.

Two other attempts gave less. At c4f0a3e the rated load was 8,993, because of [a
stall](slot-reuse.md#a-stall-that-only-100m-showed) that is now fixed. At 5df2ddb, with five threads a server, all
seven probes from 16,000 to 30,000 a second missed. During four of them, another program seems to have starved the load
generator of CPU.

### Beside faiss

This section and the next two use 10M vectors as f32, and searches without writes, flat out. They ran on 32-vCPU AMD EPYC
virtual machines that ran nothing else. The systems being compared ran alternately, three times each. Trellis ran as 10
servers over gRPC, and its load generator shared their cores.

At 7b48584, seed 9503, warm with 4 GiB a server. faiss 1.16.1 is HNSW with 16 edges, in process. In each round it was given
the smallest ef that reached the recall that Trellis had just achieved. Its runs lasted 3.5 s.

    trellis bench run --concurrency 512 --threads 8 --inserts 0 --deletes 0 --deadline-ms 1000 --warm-up 28 --seconds 8
    scripts/faiss-peer data --recall R

| | Recall | Searches/s | CPU a search, µs |
|---|---|---|---|
| **Trellis, as calibrated** | 0.966, 0.967, 0.968 | 92,700, 101,200, 89,000 | 272, 249, 284 |
| **faiss, ef 84, 86, 90** | 0.966, 0.967, 0.969 | 51,400, 52,100, 50,100 | 587, 585, 610 |
| Trellis, beam 24 | 0.899, 0.895, 0.896 | 130,900, 141,200, 136,800 | 185, 171, 176 |
| Trellis, beam 44 | 0.941, 0.939, 0.939 | 119,000, 117,800, 112,500 | 208, 210, 221 |
| Trellis, beam 72 | 0.961 | 106,800, 109,800, 91,700 | 234, 229, 276 |
| Trellis, beam 160 | 0.988, 0.987, 0.988 | 65,700, 67,000, 65,400 | 403, 398, 407 |
| faiss, ef 28 | 0.881 | 121,300, 120,100, 120,600 | 261, 257, 261 |
| faiss, ef 43 | 0.925 | 87,700, 88,800, 85,800 | 355, 348, 366 |
| faiss, ef 65 | 0.953 | 61,900, 62,000, 56,900 | 494, 491, 526 |
| faiss, ef 153 | 0.985 | 30,800, 31,500, 31,200 | 956, 950, 957 |

At equal recall, Trellis's servers take **0.43 to 0.47 of faiss's CPU and answer 1.8 to 1.9 times as many searches**, so the
aims of a half and of 1.5 times are met. The load generator took another 60 to 66 µs for each search. The runs with a fixed
beam lasted 3 s. At 56bab64 the ratio of CPU had been 0.66 to 0.85, and that of throughput 0.75 to 1.09.

### Beside DiskANN

At 0514721, seed 9301, on the same disk. Trellis is in the ssd profile: 659 MiB a server, or 230 B for each stored vector.
DiskANN 0.61 keeps one copy of the data, and gets the same memory for each vector. It is tuned as its documents advise: 64
edges, a build list of 100, codes of 96 B, and 1.9M nodes cached. It read one node at a time, on 128 threads.

    trellis bench run --concurrency 128 --inserts 0 --deletes 0 --deadline-ms 1000 --warm-up 10 --seconds 12
    scripts/diskann-peer data --bytes-per-vector 230 --beam-width 1 --threads 128 --passes 3

| | Recall | Searches/s | CPU a search, µs | Reads | RAM a stored vector |
|---|---|---|---|---|---|
| Trellis | 0.968, 0.968, 0.967 | 15,760, 15,960, 14,990 | 748, 736, 781 | 7.7 | 224 B |
| DiskANN, list 19 | 0.952 | 5,050, 5,360, 5,540 | 1,457, 1,404, 1,322 | 17.5, 18.0, 17.8 | 239 B |
| DiskANN, list 25, once | 0.966 | 4,240 | 1,753 | 22.4 | 239 B |

So Trellis answered 2.9 times as many searches, at a higher recall. But reading one node at a time was not DiskANN's best
setting. We built its index again on a similar machine, and ran it once in each of four ways at recall 0.952, with no Trellis
runs in between:

| Nodes read at once, and threads | 1, 128 | 2, 128 | 2, 64 | 4, 48 |
|---|---|---|---|---|
| Searches/s | 5,050 | 4,550 | **6,440** | 6,180 |
| Reads | 17.8 | 16.8 | 16.2 | 17.1 |

**Against the best of those the ratio is 2.4**, and the aim of 2 is met either way. Both seem bound by the disk: they kept at most 12
cores busy. With no cache DiskANN answered 3,570 to 4,800 a second, with 26 to 29 reads each.

### Beside shards

This experiment compares one graph with conventional sharding: ten independent graphs on the same engine, searching either
all shards or only the nearest. It was built on 31571a6, before the walk was made faster, with seed 9402 and three replicas
that shared their files. [journal/rivals.md](rivals.md) says how each design was tuned. Every run had recall 0.953
to 0.956 and no failure, and lasted 5 s, or 4 in the ssd profile. CPU and reads are medians. The p99 is from three more runs
of each design, half as long, all at the same open-loop rate: half of the slowest design's throughput.

| Profile, k | | Searches/s | Servers' + client's CPU, µs | Reads | Servers visited | p99 in ms |
|---|---|---|---|---|---|---|
| warm, 10 | **one graph** | 59,100, 60,900, 62,800 | 383 + 80 | 0 | 1.5 | 2.7, 2.7, 2.8 |
| | all shards | 19,500, 20,600, 20,300 | 1,175 + 239 | 0 | 10 | 5.2, 5.8, 5.2 |
| | nearest shards | 42,700, 43,300, 43,700 | 548 + 131 | 0 | 3.3 | 2.4, 2.4, 2.5 |
| warm, 100 | **one graph** | 28,900, 29,600, 30,100 | 842 + 113 | 0 | 1.4 | 4.6, 5.0, 5.1 |
| | all shards | 14,200, 12,900, 14,300 | 1,681 + 310 | 0 | 10 | 4.5, 4.5, 5.0 |
| | nearest shards | 22,500, 23,400, 23,300 | 1,050 + 210 | 0 | 4.3 | 3.3, 3.3, 3.0 |
| ssd, 10 | **one graph** | 12,820, 15,590, 15,580 | 777 + 122 | 8.1 | 1.5 | 2.7, 2.9, 2.9 |
| | all shards | 4,110, 4,450, 4,530 | 3,217 + 654 | 26.1 | 10 | 4.0, 3.9, 4.0 |
| | nearest shards | 6,190, 6,890, 7,080 | 1,556 + 287 | 19.2 | 3.4 | 2.6, 2.7, 2.7 |
| ssd, 100 | **one graph** | 1,830, 2,240, 2,180 | 3,159 + 181 | 64 | 1.4 | 7.1, 7.6, 7.6 |
| | all shards | 1,210, 1,380, 1,280 | 6,463 + 867 | 100 | 10 | 5.0, 4.5, 4.5 |
| | nearest shards | 720, 840, 860 | 6,810 + 459 | 176 | 3.3 | 11.5, 12.7, 20.2 |

At k = 10, one graph answers 3.0 times as many searches as searching all shards in the warm profile, and 3.5 times in the ssd
profile. **The aim of 5 is missed.** At that commit the default settings were calibrated for ten results, and gave recall
0.946 to 0.947 at k = 100. Since 177c1f5 a search with a large k does more work, and on 2M vectors and four servers it had
recall 0.964 to 0.971.

### The index, at `baseline`

This and the next two sections are about 10M vectors as f32 on the host, with 28 edges a vertex.

`trellis bench load --rows 10M`, then `trellis bench recall`: 10,000 unseen queries at default settings.

| Servers | Recall@10 | Hand-offs, mean (p99) | Expanded | SSD reads | Busiest server / mean | Import |
|---|---|---|---|---|---|---|
| 10, ssd profile, seed 4103 | 0.9705 | 0.49 (3) | 65.1 | 12.0 | 1.06 | 211 s, on a busy host |
| 10, ssd profile, seed 4101 | 0.9742 | 0.50 (3) | 67.4 | 11.9 | 1.08 | 152 s |
| 40, ssd profile, seed 1, an earlier commit | 0.968 | 1.98 (8) | 76.5 | 13.7 | 1.19 | |
| 1, as f16 with 2 GiB, seed 1, an earlier commit | 0.967 | 0 | 64.0 | 9.8 | | |

One replica takes 589 B a vector on disk as f32, and 395 B as f16. Fashion-MNIST, at 784 dimensions, gets recall 0.9785
at default settings. [journal/other-data.md](other-data.md) has other kinds of data.

### The mixed workload, at `baseline`

`trellis bench run --rate R --seconds 60 --samples 3000`, on 10 servers with even traffic. These are all the holds that
were finished.

| Profile | Commit | Searches/s | Recall | p50, p99, p99.9 in ms | Failed | CPU a search | Reads | Met |
|---|---|---|---|---|---|---|---|---|
| ssd | d1b15f7 | 7,645 | 0.959 | 2.0, the deadline | 1.19% | | | no |
| ssd | d1b15f7 | 7,110 | 0.963 | 1.8, 34 | 0.86% | | | no |
| ssd | d1b15f7 | 6,498 | 0.964 | 1.7, 24 | 0.62% | | | no |
| ssd | d1b15f7 | 4,500 | 0.965 | 1.5, 24, the deadline | 0.44% | 1,479 µs | 11.9 | no |
| ssd | two steps between | 6,000 | 0.962, 0.959 | 2.0, the deadline; 1.9, 40 | 1.19%, 1.00% | 1,287, 1,284 µs | 12.9, 12.5 | no |
| ssd | `baseline` | 6,000 | 0.962 | 1.7, 9.0, the deadline | 0.56% | 1,220 µs | 13.0 | no |
| ssd | `baseline` | **4,500** | 0.969 | 1.7, 5.7, 11.7 | none | 1,456 µs | 13.0 | **yes** |
| warm | `baseline` | 25,000 | 0.955 | 2.5, 63, 131 | 1.67% | 764 µs | 0.1 | no: the generator ran late |
| warm | `baseline` | 16,000 | 0.962 | 1.3, 34, 72 | 0.36% | 909 µs | 0.1 | no: the generator ran late |
| warm, 11.9M | `baseline` | 20,000 | 0.962 | 2.3, 23, the deadline | 0.23% | 964 µs | 0.5 | no |
| warm, 11.9M | `baseline` | 12,000 | 0.969 | 1.3, 15.2, 42 | 0.04% | 1,139 µs | 0.1 | no, by 0.2 ms; the generator ran up to 3 ms late at p99 |

The CPU figure includes the writes, and at low rates much of it is spent on waking idle threads. A stored vector took 216 B
of RAM in the ssd profile and 699 B warm. A server that restarts with a long log to replay briefly exceeds its `--memory`: it
used up to 793 MiB where 668 were allowed. Before `baseline`, a closed loop of 400 searches with no writes, warm, answered
59,000 a second at 428 µs each.

### Writes, at `baseline`

`trellis bench run --rate 1k --inserts 5k --deletes 2.5k --seconds 600`, warm. The rate was held for ten minutes, with no
write refused or unknown, no growing backlog, and 35 KB written for each insert. **The aim of 25 ms for the write p99 is
missed: it was 106 ms.** The p50 was 18.6 ms, for batches of 10. A low-priority build ran on the host for about two of the
minutes. The bottleneck is each server's single control thread, which also removes edges to deleted vertices and plans
back-edges. We tried closing the gate only once in each turn, and planning back-edges only on the leader, and neither lowered
the p99.

`trellis bench replace --times 3` on 1M vectors and five 2-core VMs, at 78266ff: recall 0.966, with 1.17 times the expansions
of a fresh import, which reached 0.973. The last pass added nothing to disk and 0.8% to memory. At equal recall, the graph
whose vectors had all been replaced needs 1.22 to 1.26 times the steps
([journal/graph-upkeep.md](graph-upkeep.md)).

### Through faults

`scripts/outage --rate 14900 --traffic skewed`, on the 100M above, at 80% of its rated load. One run each, the freeze first.

| One server of ten is | The 10 s before: failed, p99 | While it is down | Once it is back |
|---|---|---|---|
| frozen | 1.12%, the deadline | 0.02%, 17.3 ms | 0.22%, 22.4 ms |
| killed | none, 15.7 ms | 0.17%, 24.1 ms | none, 7.6 ms |

**The aim of 15 ms is missed, and for the kill so is the aim of at most 0.1% failures.** But the cluster was already missing
15 ms before either fault: the freeze came straight after the overload of 50,000 a second, and a low-priority build ran on
the host during both. Recall stayed at 0.958 or more while the server was down.
[journal/second-baton.md](second-baton.md) has a server lost on a smaller collection, and [audit.md](../docs/audit.md) has
the scenarios: thousands of searches in flight, a zone down, a majority down, and overload.

Compacting the graph's checkpoint files raised p99 by [about 1.3 times](bursts.md#what-is-left), and moving
replicas [hardly at all](#growth).

### Growth

`trellis bench grow --deadline-ms 1000` fills an empty collection by upserts alone, one region after another. It ran once for
each size, on 10 servers, each on a virtual machine of 4 cores whose host was busy. Where a column has two figures, the first
is for the grown collection and the second for an import of the same vectors.

| Rows | Also | Upserts/s | Moves a row | Lowest recall on the way | Fullest server | Recall | Expanded | Hand-offs |
|---|---|---|---|---|---|---|---|---|
| **10M** | `--calls 128 --count 5000 --seed 7301` | 5,155 | 1.41 | 0.978 | 1.02 | 0.965, 0.973 | 109.2, 93.6 | 0.44, 0.41 |
| 3M | `--calls 64`, an earlier commit | 3,301 | 1.49 | 0.977 | 1.01 | 0.964, 0.968 | 94.6, 77.0 | 0.57, 0.49 |

At 10M that is **1.17 times the import's work and 1.07 times its hand-offs**, against an aim of 1.3 for each, though at a
recall lower by 0.008. None of 92,613 full searches for a saved vector missed it. The upserts took 34 minutes, and meanwhile
the fullest server had up to 1.48 times the mean. The last moves and calibration took 21 more minutes, and for the last eight
of those the machines were also running other imports. The build was 0514721 with the wider windows of 8388ad1 and a29a7a3.

**From 10 servers to 20**, at 5ae7032, with 10M vectors (seed 7303). Each server had two cores of its own, and two servers
shared each such machine and its network. The round trip, 1.6 ms at the median and up to 8, rules out the usual deadline. Ten
warm servers on five machines ran `trellis bench run --rate 3000 --deadline-ms 250 --seconds 480`, and ten more were started
on five others. The p99 is given for the median 10 s window, and in brackets for the worst.

| | Seconds | Searches | Partial or failed | p50, p99 in ms |
|---|---|---|---|---|
| On 10 | 60 | 180,516 | 0 | 3.3, 30 (43) |
| While 60 replicas moved | 130 | 388,968 | 0 | 5.2, 32 (39) |
| While the cells were planned again | 80 | 239,855 | 0 | 5.1, 34 (47) |
| While vectors moved, 5,400 a second | 210 | 630,499 | 11 | 15.8, **83** (104) |
| On 20, in a second run, before it was calibrated again | 120 | 359,839 | 0 | 4.4, 31 (38) |

Recall was 0.970 in both runs, no answer was wrong, and every write was saved. Moving replicas left the p99 as it was.
**Moving vectors nearly trebled it**, because these machines had little capacity to spare. A lower `--reassign-rate` makes the
moves gentler. In all, 19% of the vectors moved, in under six minutes, of which the last two fell between the runs.
Calibration took four more minutes.

Then that cluster and an import on 20, on the same machines, were restarted in the ssd profile with 470 MiB a server, and ran
alternately: `trellis bench run --concurrency 480 --threads 4 --deadline-ms 250 --seconds 12 --samples 600`.

| Inserts, deletes a second | | Searches/s | Recall | Hand-offs | Expanded | CPU a search, µs |
|---|---|---|---|---|---|---|
| none | grown | 32,101, 31,266, 32,067 | 0.963 to 0.968 | 0.98 | 107 | 573, 565, 568 |
| none | imported | 37,356, 34,851, 35,068 | 0.963 to 0.967 | 0.76 | 93 | 486, 478, 470 |
| 1,000, 500 | grown | 25,850, 25,106, 24,771 | 0.966 | 0.99 | 107 | 701, 723, 728 |
| 1,000, 500 | imported | 28,315, 28,990, 27,738 | 0.960 to 0.964 | 0.75 | 90 | 631, 597, 614 |

With and without writes, the grown cluster has **0.89 of the import's throughput, so the aim of 0.9 is just missed.** It was
not measured before its vectors moved, so the benefit of moving them is known only from [comparing
plans](rebalancing.md#cutting-the-partitions-again).

Flat out, the busiest server of either cluster expanded 1.56 to 1.74 times as many vertices as the mean, and used 1.11 to
1.30 times the mean CPU. In the four runs that we examined, that server was always on the one machine that needed only half
as much CPU for an expansion as the rest, because searches go where the backlog is short. At 5,000 a second, where backlogs
have little effect on routing, the imported cluster's busiest server expanded 1.18 times the mean.

### 200 servers

At 5ae7032 on the host: 200 servers of one thread and 256 MiB, with 2M vectors (seed 7302) in a RAM disk, sharing their
files. Low-priority builds ran on the host meanwhile. The runs below were made one after another, starting 8 s after a
restart.

| `trellis bench run` | Seconds | Partial or failed | Recall | p50, p99 in ms | Cores |
|---|---|---|---|---|---|
| 500 searches a second, with a deadline of 1 s | 15 | 22 of 7,449, in the first 10 s | 0.969 | 4.2, 550 | 14.6 |
| 1,000 | 15 | 1 of 14,926 | 0.969 | 3.2, 23 | 14.6 |
| **1,000, with their writes** | 20 | 1 of 19,923 | 0.967 | 3.4, 23 | 16.8 |
| 3,000 | 15 | 35% | 0.629 | 21, the deadline | 27.6 |

So they serve, but **not with a p99 under 15 ms**, and 3,000 a second overload the host. With only 30,000 vectors on a server a
search hands off 8.1 times, and the busiest server expands 1.9 times the mean. An idle server took 4.2% of a core and 68 MiB, and none
peaked above 92 MiB. Two earlier runs failed nearly every search, and [journal/scaling.md](scaling.md#serving) says why.

### Against the baseline

Commit c4f0a3e against `baseline` (da6b228), on a 32-vCPU AMD EPYC virtual machine with 125 GiB that ran nothing else,
though its host had other tenants. Each imported the same 10M vectors (f32, seed 90431) onto 10 servers with default threads.
They then ran alternately, three times each, with even traffic, each driven by its own `trellis bench`. Later commits are
not in this comparison. One of them, 5df2ddb, removes a stall in reclaiming that was found at 100M.

| Profile | `baseline`: highest hold met in runs 1, 2, 3 | c4f0a3e: the same | Ratio of the best | Ratio in run 3 |
|---|---|---|---|---|
| ssd | **5,040**, none, 4,280 | none, 8,550, **10,300** | **2.0** | 2.4 |
| warm | **9,980**, none, 9,960 | none, **37,800**, 36,200 | **3.8** | 3.6 |

A run had time for only one to three holds in each profile, so "none" means that those few missed, and the ratios are rough.
**The ssd rate of c4f0a3e is not reliable above 9,400.** It missed 9,830 in run 1 and met 10,300 in run 3, and its probes
passed up to 13,700. In each of its three missed ssd holds, more than 0.1% of searches failed while the median latency stayed
near 3 ms or under. That looks like stalls, but the cause was not traced. In the baseline's three missed warm holds, its load
generator sent requests late (by 5.5 to 7.4 ms at p99), which may make the warm ratio look better than it is. No run saw a
wrong answer.

Each run restarted the cluster in the ssd profile, giving each server a quarter of the smallest server's index at that time,
plus 256 MiB. It filled the caches, made its probes and its holds, and then did the same in the warm profile, with 4 GiB. The
first hold was at no more than 95% of the best probe. The rate then rose by 10% after a pass and fell by 13% after a miss,
and the next run continued from that rate. The data was kept, so it grew to 10.3M stored vectors under `baseline` and 11.0M
under c4f0a3e.

    trellis cluster up --dir c --servers 10 --base-port 7700 --memory 4GiB
    trellis bench load --rows 10M --seed 90431
    trellis cluster down --dir c      # then set memory_bytes in c/cluster.json
    trellis cluster start --dir c
    trellis bench run --concurrency 240 --deadline-ms 1000 --warm-up 1 --seconds 30 --samples 1
    trellis bench run --rate R --warm-up 1 --seconds 5 --samples 1    # a probe
    trellis bench run --rate R --seconds 60 --samples 3000            # a hold

These are all the holds. Times are in ms, and a failed search counts as at least 50. The peak is the resident size of the
server that came nearest to what the ssd profile allows it, or of the largest when warm. Replicas shared nothing.

| Profile | Commit | Run | Searches/s | Recall | p50, p99, p99.9 | Failed | CPU a search | Reads | Hand-offs | Write p99 | Written an insert | Peak, MiB | Met |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| ssd | `baseline` | 1 | 5,040 | 0.9708 | 2.05, 6.6, 9.7 | 0.000% | 1,386 µs | 11.1 | 0.49 | 18 | 65 KB | 627 of 674 | **yes** |
| ssd | `baseline` | 1 | 5,540 | 0.9691 | 2.10, 17.3, 50 | 0.450% | 1,441 µs | 11.6 | 0.49 | 37 | 61 KB | 643 of 674 | no: p99, failed |
| ssd | `baseline` | 2 | 5,280 | 0.9666 | 2.06, 15.1, 50 | 0.423% | 1,348 µs | 12.8 | 0.49 | 21 | 65 KB | 643 of 676 | no: p99, failed |
| ssd | `baseline` | 2 | 4,590 | 0.9674 | 2.03, 8.0, 50 | 0.153% | 1,523 µs | 12.8 | 0.49 | 32 | 100 KB | 681 of 676 | no: failed, memory |
| ssd | `baseline` | 2 | 3,990 | 0.9709 | 2.15, 6.7, 10.2 | 0.000% | 1,549 µs | 12.8 | 0.49 | 19 | 109 KB | 705 of 686 | no: memory |
| ssd | `baseline` | 3 | 4,280 | 0.9708 | 2.35, 7.9, 13.4 | 0.000% | 1,592 µs | 13.0 | 0.49 | 23 | 66 KB | 651 of 687 | **yes** |
| ssd | c4f0a3e | 1 | 13,000 | 0.9632 | 3.08, 25.5, 50 | 0.266% | 917 µs | 7.1 | 0.37 | 42 | 19 KB | 641 of 663 | no: p99, failed |
| ssd | c4f0a3e | 1 | 11,300 | 0.9541 | 2.96, 37.3, 50 | 0.772% | 1,025 µs | 7.3 | 0.37 | 59 | 15 KB | 642 of 666 | no: p99, failed |
| ssd | c4f0a3e | 1 | 9,830 | 0.9611 | 2.40, 10.7, 50 | 0.207% | 1,081 µs | 7.5 | 0.37 | 29 | 21 KB | 642 of 672 | no: failed |
| ssd | c4f0a3e | 2 | 8,550 | 0.9649 | 2.01, 7.1, 11.3 | 0.000% | 1,020 µs | 8.5 | 0.38 | 19 | 32 KB | 667 of 690 | **yes** |
| ssd | c4f0a3e | 3 | 9,400 | 0.9627 | 2.47, 9.3, 20.9 | 0.000% | 1,032 µs | 8.6 | 0.37 | 23 | 32 KB | 686 of 712 | **yes** |
| ssd | c4f0a3e | 3 | 10,300 | 0.9637 | 3.00, 12.7, 38.4 | 0.059% | 1,032 µs | 8.6 | 0.37 | 29 | 22 KB | 685 of 715 | **yes** |
| warm | `baseline` | 1 | 9,980 | 0.9708 | 1.67, 11.6, 26.1 | 0.000% | 1,018 µs | 0.2 | 0.49 | 19 | 48 KB | 1,847 | **yes** |
| warm | `baseline` | 1 | 11,000 | 0.9639 | 2.31, 38.2, 56.9 | 0.644% | 1,103 µs | 0.1 | 0.49 | 55 | 44 KB | 1,965 | no: p99, failed |
| warm | `baseline` | 2 | 10,400 | 0.9698 | 1.79, 32.3, 51.3 | 0.129% | 1,026 µs | 0.2 | 0.49 | 25 | 73 KB | 2,118 | no: p99, failed |
| warm | `baseline` | 3 | 9,050 | 0.9690 | 1.52, 5.5, 12.4 | 0.000% | 1,047 µs | 0.3 | 0.49 | 17 | 52 KB | 1,836 | **yes** |
| warm | `baseline` | 3 | 9,960 | 0.9691 | 1.43, 8.1, 26.6 | 0.000% | 997 µs | 0.2 | 0.49 | 22 | 54 KB | 1,992 | **yes** |
| warm | `baseline` | 3 | 11,000 | 0.9676 | 1.79, 36.8, 53.9 | 0.160% | 958 µs | 0.1 | 0.49 | 19 | 68 KB | 2,137 | no: p99, failed |
| warm | c4f0a3e | 1 | 39,500 | 0.9639 | 2.73, 16.1, 50 | 0.103% | 511 µs | 0.0 | 0.35 | 113 | 12 KB | 1,854 | no: p99, failed |
| warm | c4f0a3e | 2 | 34,400 | 0.9635 | 1.56, 6.5, 9.7 | 0.000% | 550 µs | 0.0 | 0.34 | 59 | 20 KB | 1,912 | **yes** |
| warm | c4f0a3e | 2 | 37,800 | 0.9626 | 2.21, 10.4, 15.5 | 0.000% | 529 µs | 0.0 | 0.34 | 98 | 13 KB | 1,968 | **yes** |
| warm | c4f0a3e | 3 | 41,600 | 0.9625 | 3.13, 17.2, 28.1 | 0.025% | 488 µs | 0.0 | 0.36 | 113 | 13 KB | 2,016 | no: p99 |
| warm | c4f0a3e | 3 | 36,200 | 0.9625 | 1.82, 8.6, 13.1 | 0.000% | 536 µs | 0.0 | 0.34 | 83 | 21 KB | 2,092 | **yes** |

These are all the probes, in order. Each gives the searches a second and the p99 in ms. Those in italics missed a condition.

| Profile | Run | `baseline` | c4f0a3e |
|---|---|---|---|
| ssd | 1 | 5,300: 8.3; 6,090: 7.7 | 9,100: 7.0; 13,000: 9.3; *16,200: 50*; *14,500: 50*; 13,700: 11.4 |
| ssd | 2 | 5,560: 6.7; 6,390: 6.5 | 4,050: 5.6; 9,000: 7.0; 10,400: 7.9; 12,000: 10.6 |
| ssd | 3 | 4,500: 7.6; 5,180: 9.3 | 1,980: 5.0; 9,900: 13.9; *11,400: 28.7*; *10,600: 15.2* |
| warm | 1 | 10,500: 8.2; 12,100: 9.0 | 30,800: 6.5; *44,000: 18.5*; 35,200: 7.0; 39,400: 10.2; 41,600: 13.0 |
| warm | 2 | 11,000: 5.7; *12,600: 51.3*; *11,800: 53.5* | 16,300: 3.7; 36,200: 6.3; 41,600: 9.4; *47,800: 25.1* |
| warm | 3 | 9,520: 6.6; 10,900: 6.1 | 8,750: 3.6; 43,800: 13.7; *50,400: 50*; *47,000: 19.7* |

In the ssd profile the cache answered 38 to 50% of c4f0a3e's reads. It answered 12 to 17% of the baseline's in run 1, and at
most 1% afterwards. In runs of six or seven minutes, the steal time of the 32 vCPUs together was 32, 10 and 20 s under
`baseline`, and 40, 9 and 25 s under c4f0a3e. Of those 40 s, 28 fell in the first two ssd holds.

An earlier comparison of the same kind, at 8c95db7 with seed 80117, gave 8,300 against 5,000 in the ssd profile (1.7), and
29,900 against 9,200 warm (3.2). That commit missed five of its seven ssd holds, one of them at only 7,500.

### The cost of TLS

Commit 8c95db7 in plaintext against itself with `cluster up --tls`, which adds an API key: 2M vectors (seed 80211) on 10
servers of 2 GiB, warm, on a 32-vCPU AMD EPYC virtual machine, alternately. Each run restarted the cluster and made these
two steps, which were cut off after 25 s and 88 s.

    trellis bench run --rate 20k --warm-up 6 --seconds 10 --samples 1000
    trellis bench rated --from 28k --prime-seconds 2 --probe-seconds 3 --warm-up 1 --seconds 20 --samples 3000

**This did not establish what TLS costs the rated load.** The host was busy, above all in the first two plaintext runs, and
four of the six attempts to find the rated load ran out of time. At equal load, TLS took 5% and 15% more of the servers' CPU
in the two pairs that finished. In the quietest pair, the third, the best probe with TLS was 8% lower, and the probing had
not finished.

| Run | Side | vCPUs' wait for the host | At 20,000/s: CPU a search | p50, p99 in ms | Best probe of 3 s | Holds of 20 s |
|---|---|---|---|---|---|---|
| 1 | plaintext | 538 s | 757 µs | 4.31, 22.5 | 18,156 | 18,156 missed (p99 34.8, 0.19% failed); **16,885 met** (p99 13.6, recall 0.963) |
| 1 | TLS | 48 s | 793 µs | 1.46, 7.5 | 33,397 | **33,397 met** (p99 14.6, recall 0.962, 590 µs a search) |
| 2 | plaintext | 183 s | 694 µs | 1.02, 4.2 | 28,000 | 28,000 missed (p99 21.7); then cut off |
| 2 | TLS | 71 s | 799 µs | 1.64, 9.6 | 32,430 | 32,430 missed (p99 16.2); then cut off |
| 3 | plaintext | 41 s | cut off | | 37,561 | cut off |
| 3 | TLS | 39 s | cut off | | 34,392 | cut off |

The generator's own CPU for a search, at 20,000 a second, was 123 and 128 µs in plaintext, and 141 and 137 µs with TLS.

### Separate machines

100M synthetic vectors (f32, seed 7301), imported on 10 and on 20 VMs of 4 cores (AMD EPYC), in 1,506 s and 884 s, and served
at 5df2ddb. The two clusters ran side by side, on machines that were started together and assigned to them alternately. Every
server had a quarter of its own index plus 256 MiB, and kept within the ssd profile. Three more VMs sent the load to the
cluster of 10, and six to the cluster of 20. Packets went through a tunnel in user space, and other tenants took 5 to 9% of
the servers' CPU in a hold, and up to half of one machine's.

**No rate meets the usual conditions here.** The idle network's round trip is 1.2 to 3.1 ms at p50, and 2 to 20 ms at p99,
and a search makes two or more round trips. At c4f0a3e, with the usual deadline, for 15 s each:

| The mixed workload, for each server | 10 servers: p50, p99 in ms; failed | 20 servers |
|---|---|---|
| 400 searches/s | 6.9, 33; 0.15% | 4.7, 20; under 0.01% |
| 1,000 searches/s | 11, 68; 4.6% | 10.5, the deadline; 1.2% |

One of the smaller cluster's load generators sent 5 and 16 ms late at p99 in those runs, and was replaced afterwards. We
could establish no latency bound within the 50 ms deadline. So sizes are compared on **the mixed workload with a deadline of
250 ms and p99 under 150 ms**, with even traffic and every other condition as usual:

    trellis bench rated --deadline-ms 250 --p99-ms 150 --probe-seconds 3 --samples 2000 --assistants ...

These are all the holds, of 60 s each. None saw a wrong answer.

| Servers | Run | Searches/s | Met | Recall | p50, p99 in ms | Failed: searches, writes | Write p99 | Hand-offs | CPU a search | Reads, cached | Busiest / mean: expansions, CPU |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 | 1 | 22,109 | no | | 17, 120 | 0.82%, 0.45% | 971 ms | | | | |
| 10 | 1 | **20,562** | yes | 0.961 | 12, 66 | 0.01%, none | 283 ms | 0.32 | 933 µs | 12.9, 3% | 1.21, 1.07 |
| 10 | 2 | **20,848** | yes | 0.963 | 13, 75 | 0.05%, 0.02% | 381 ms | 0.33 | 944 µs | 13.0, 3% | 1.36, 1.05 |
| 10 | 3 | 18,537 | no | | 16, 102 | 0.18%, 0.43% | 1,963 ms | | | | |
| 10 | 3 | **17,239** | yes | 0.964 | 9, 80 | 0.03%, 0.01% | 1,308 ms | 0.33 | 1,049 µs | 13.1, 3% | 1.25, 1.10 |
| 20 | 1 | 42,939 | no | | 22, 136 | 0.75%, 0.46% | 508 ms | | | | |
| 20 | 1 | 39,933 | no | | 19, 105 | 0.23%, 0.39% | 671 ms | | | | |
| 20 | 1 | **36,498** | yes | 0.966 | 12, 79 | 0.05%, 0.10% | 719 ms | 0.57 | 976 µs | 13.8, 3% | 1.89, 1.11 |
| 20 | 2 | 36,000 | no | | 19, 109 | 0.20%, 0.37% | 709 ms | | | | |
| 20 | 2 | **33,480** | yes | 0.965 | 11, 71 | 0.03%, 0.02% | 510 ms | 0.55 | 1,043 µs | 13.8, 3% | 1.71, 1.12 |
| 20 | 3 | **34,474** | yes | 0.963 | 17, 85 | 0.08%, 0.03% | 336 ms | 0.55 | 1,079 µs | 13.7, 4% | 1.22, 1.04 |

| Searches alone, 48 in flight for each server, 8 s | Searches/s, each run | CPU a search |
|---|---|---|
| 10 | 29,980, 28,081, 29,062 | 681 to 713 µs |
| 20 | 53,738, 49,648, 52,427 | 705 to 760 µs |

- **From 10 to 20 servers, the throughput of the mixed workload rises about 1.7 times, which is the aim with nothing to
  spare:** 1.68 by the medians, 1.78 by the means, and 1.78, 1.61 and 2.00 run by run. The rates of successive holds differ
  by 7%, so these runs cannot say on which side of 1.7 the ratio lies. Searches alone rise 1.79, 1.77 and 1.80 times. The aim
  of 1.9 is missed. [journal/scaling.md](scaling.md) says which costs still grow with the cluster.
- **The machines were not alike.** In the first two runs, one of the 20 answered about twice its share, which raises that
  cluster's result by a few percent. That machine was then taken away during the third run's probes. Its empty replacement
  was rebuilt in about a minute, and the third run was repeated after the cluster of 10 had finished.
- **Writes are slow at these loads,** and their p99 is not one of a hold's conditions. A server that is busy with searches
  delays writes ([journal/packets.md](packets.md)), and a batch waits for the most starved machine.
- **The ssd profile leaves 20 servers hardly any room to grow.** A first series, at c4f0a3e, gave each of them the 2,277 MiB
  that the smallest index allowed after the import. Its holds from 38,168 down to 28,626 a second all failed, with 0.4 to
  11.5% of writes not saved. The last three met the conditions on searches, and the cache was nearly gone, so we believe that
  those writes were refused for lack of memory. The cluster of 10 was rated at 19,653 and 18,244 in that series.
- In the holds that were met, the main load generator used 0.7 to 1.2 of its 8 cores, and searches left at most 4 ms late at
  p99.

#### Grown from 20 to 40

Twenty more machines then joined the 20, and took 120 replicas in about three minutes. In one minute of that, the mixed
workload ran at 16,000 a second, with the deadline of 250 ms: no search failed, the p99 was 65 ms, and 7 writes ended
unknown. The servers had `--reassign-rate 0`, so **the cells were not regrouped into new partitions**, and each server held six
partitions that had been shaped for a different placement. That is a poorer cluster than an import on 40 would be, but no
such import was made at this commit. These are all its runs, in the ssd profile, with seven generators. None saw a wrong
answer.

| Traffic | Deadline | Searches/s | For | Met | Recall | p50, p99 in ms | Failed | Hand-offs | CPU a search | Busiest / mean: expansions, CPU |
|---|---|---|---|---|---|---|---|---|---|---|
| even, searches alone, flat out | 250 ms | 61,056 | 8 s | | | 27, 103 | 0.02% | 1.51 | 1,181 µs | 1.34, 1.08 |
| even | 250 ms | 55,000 | 60 s | no | 0.956 | 39, the deadline | 1.28% | 1.51 | 1,344 µs | 1.37, 1.07 |
| even | 250 ms | **42,000** | 60 s | yes | 0.970 | 19, 134 | 0.03% | 1.37 | 1,502 µs | 1.39, 1.08 |
| even | 250 ms | 50,000 | 60 s | no | 0.964 | 29, 154 | 0.32% | 1.43 | 1,404 µs | 1.32, 1.12 |
| skewed | 50 ms | 50,000 | 12 s | no | | 48, 62 | 49% | 0.92 | 1,393 µs | 2.30, 1.14 |

So this cluster carried between 1.2 and 1.45 times the load of the 20, and **the aim of 1.6 is missed**. **So is 50,000 skewed searches a second with their
writes,** which was not tried for ten minutes. The skewed run was too short for extra replicas to help. The generators sent 10 to 12 ms late at p99 in the runs with writes.

#### Earlier, at 8c95db7

Seed 6001, imported anew on 10, 20 and 40 VMs of 4 cores, in 1,381, 746 and 634 s. Other tenants took 4 to 19% of the
servers' CPU on average. Sizes were measured one after another, and each limit once. At the usual deadline, 20 servers had at
least 0.1% of failures at every rate from 12,000 down to 188 a second. These are all the holds of 60 s with a deadline of
250 ms. None saw a wrong answer.

| Servers | Traffic | Searches/s | Met | Recall | p50, p99 in ms | Failed | Hand-offs | CPU a search | Reads, cached | Busiest / mean: expansions, CPU |
|---|---|---|---|---|---|---|---|---|---|---|
| 10 | even | 16,195 | no | | 14, 96 | 0.19% | | | | |
| 10 | even | **15,062** | yes | 0.963 | 12, 75 | 0.01% | 0.38 | 1,165 µs | 12.4, 8% | 1.20, 1.04 |
| 20 | even | **19,613** | yes | 0.966 | 13, 93 | 0.03% | 0.66 | 1,637 µs | 13.8, 5% | 1.30, 1.08 |
| 40 | even | 40,396 | no | | 21, 120 | 0.102% | | | | |
| 40 | even | **37,568** | yes | 0.966 | 17, 109 | 0.06% | 1.12 | 1,769 µs | 14.8, 8% | 1.30, 1.11 |
| 40 | skewed | 29,361 | no | | 19, 118 | 0.18% | | | | |
| 40 | skewed | **27,306** | yes | 0.962 | 15, 80 | 0.02% | 1.43 | 2,113 µs | 14.4, 14% | 1.58, 1.19 |
| 40 | skewed, **10 minutes** | **24,575** | yes | 0.964 | 13, 82 | 0.02% | 1.27 | 2,103 µs | 15.3, 7% | 1.54, 1.17 |
| 40 | hot spot | 37,181 | no | | 19, 118 | 0.15% | | | | |
| 40 | hot spot | 34,578 | no | | 19, 211 | 0.62% | | | | |
| 40 | hot spot | **31,604** | yes | 0.965 | 15, 94 | 0.05% | 1.15 | 1,810 µs | 15.8, none | 1.72, 1.29 |

And searches alone, flat out: 48 in flight for each server, for 15 s, after as long a warm-up.

| Servers | Searches/s, each run | CPU a search | Reads, cached |
|---|---|---|---|
| 10 | 18,657, 21,626 | 885 µs | 12.7, 5% |
| 20 | 33,621, 32,788 | 1,128 µs | 13.3, 8% |
| 40 | 68,061, 59,030, and after the writes 55,034 | 1,202 µs | 13.8, 13% |
| 40, skewed | 53,145 | 1,287 µs | 13.4, 17% |
| 40, hot spot, before any extra replica | 25,928, and 3.8% turned away | 1,784 µs | 16.1, 2% |

- From 10 to 20 servers, throughput rose 1.30 times with writes, and 1.65 times without. From 20 to 40 it rose 1.92 and 1.83
  times, against an aim of 1.6.
- **The aim for even load on 40 servers is missed when measured by expansions:** the busiest server did 1.24 to 1.35 times
  the mean, against an aim of 1.25. Measured by CPU it is met. Searches avoid a machine that its host is starving of CPU,
  which may explain part of the difference.
- Skewed traffic reached 0.73 of the even rate, and the hot spot 0.84. The hot spot was searched for 100 s before it was
  measured, and ended with 14 read replicas.
- **50,000 skewed searches a second with their writes overload the 40.** In 20 s at the usual deadline, 74% of searches
  failed and 21% of writes were not saved, so it was not held for ten minutes. The ten minutes above, at half that
  rate, had 2,457 inserts and 1,229 deletes a second, a write p99 of 293 ms, and 31 KB written for an insert.
- **Two runs used more memory than the ssd profile allows.** Ten servers, with 30M vectors each, refuse upserts within that
  limit, so they were given 4,600 MiB, 6% more, for the mixed workload. And on 40, half an hour of writes squeezed the cache
  to nothing. In the hot spot's holds, which came last, most servers went over their `--memory` of 1.25 GiB, by up to 96 MiB.
  [journal/memory.md](memory.md) says what has been done about both.
- In the holds that were met, the main load generator used 1.0 to 1.3 of its 8 cores. Searches left at most 7.5 ms late at
  p99. Flat out on 40, each generator sent up to 17,000 a second, and one VM's network gives out near 25,000.
- A server with 30M vectors that was killed after the writes was ready again in 5.5 s.
- `trellis check` of 100M on 20 servers, at an earlier commit, took 62 s and found 2.1 billion edges, none dangling.
