# The rated load of 2d7b3099, and its scaling

**It is 1.95 times 5b5237a6's by the medians, and 1.84, 1.98 and 1.84 by round. The aim was five.** [docs/benchmarks.md](../docs/benchmarks.md#the-rated-load) has the commands and the holds that passed. This page has the rest.

The host was an AMD EPYC of 32 cores without AVX-512. Each build used its own generator. *Withheld* is the core-seconds for which the machine waited for its own host during a run, import included.

| Build, round | Rated load | Partial; errors | Steps | Withheld | Holds that failed first, with their p99 |
|---|---|---|---|---|---|
| 5b5237a6, 1 | 19,593 | 111; 0 | 162 | **50** | 21,067 (50) |
| 2d7b3099, 1 | 36,040 | 54; 0 | 164 | 9 | |
| 5b5237a6, 2 | 21,070 | 135; 0 | 169 | 4 | 22,656 (30) |
| 2d7b3099, 2 | 41,742 | 15; 12 | 156 | 1 | |
| 5b5237a6, 3 | 22,345 | 130; 0 | 159 | 1 | 24,027 (49) |
| 2d7b3099, 3 | 41,169 | 151; 114 | 160 | 1 | 44,268 (43) |
| 2d7b3099, then restarted, with even traffic | 37,697 | 118; 0 | 169 | 1 | 40,534 (23) |

5b5237a6 still lets [one probe cap a rating](bug-810-one-probe-capped-a-rating.md). That did not set its results, since a higher hold failed in every round. Its best run on [another day](runs-of-b01cb7d9.md) was 24,566, and the median here is 1.68 times that.

## Where the time goes

This is the second round, at 41,742 a second. The servers took 468 µs a search and the generator 50, which is 22 of the 32 cores. The [estimated limit](where-the-time-goes-on-one-host.md) is four times that rate.

| ms | Lateness | Batching and sockets | Queues | Gate | Walking | Leases | Hand-offs | All | Steps; hand-offs |
|---|---|---|---|---|---|---|---|---|---|
| Typical | 0.46 | 1.08 | 1.10 | 0.14 | 0.17 | 0.61 | 0.35 | 3.92 | 116; 0.20 |
| Slowest 1% | 0.75 | 3.20 | **8.77** | 1.43 | 0.72 | 0.02 | 3.24 | 18.15 | 333; 1.5 |

The coordinator's queues are now half of the slowest searches' time, and those searches are shorter than they were. So short overloads of single servers seem to set the limit now, more than long searches do.

## The one long hold failed

**No load has been shown to hold for 15 minutes on this build.** This run had 855 s, on a new import with seed 810401, after a restart and 8 s of searches flat out.

    trellis bench run --rate 36k --traffic skewed --seconds 855 --samples 10000

Its p99 was 69 ms, and 5.5% of searches failed. With those as 0, recall was 0.929. No answer was wrong, and no write was refused. A search took 579 µs.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| p99, ms | 91 | 79 | 80 | 74 | 78 | 38 | 56 | 19 | 25 | 22 | 13 | 33 | 30 | 17 |
| Failed, % | 25 | 15 | 15 | 9.2 | 10 | 0.41 | 2.6 | 0.01 | 0.07 | 0.13 | 0.02 | 0.20 | 0.24 | 0.01 |

The host withheld **1,473 core-seconds,** where a calm run has a few. That is the likely cause of the first seven minutes, but we have only the total. Just one later minute met the bound, so 36,000 may be too high on a calm host too. There was no time for another run.

## 54b9b63d is probably still faster

One rating of that release, with the same commands, seed 810301 and `--from 44k`, ran out of time. Probes passed at 50,961. Holds of 60 s failed at that rate and at 47,394, with a p99 of 33 and 22 ms. The host withheld 8 core-seconds.
Its [earlier rated loads](runs-after-d7f54cc.md#the-rated-load) were 43,685 to 47,710, held for 30 s at recall 0.978. Neither da6b228 nor the marketplace mix was run.

## Scaling

This is 9f0e2d4f, which lacks the last changes to slices and to the client. Each size was imported once, and restarted for each round. The script ran with `--dir` and `--only`, one size at a time, in the order of the table's rounds.

    scripts/scaling --seed 810201 --seconds 60 --probe-seconds 3 --warm-up 1

| Round; servers | Rated load | Recall; sparsest tenth | p50, p99, ms | Hand-offs | Servers' µs a search | Flat out | Withheld | Holds that failed first, with their p99 |
|---|---|---|---|---|---|---|---|---|
| 1; ten | 11,109 | 0.985; 0.974 | 3.8, 10.6 | 0.49 | 634 | 20,917 | 3 | 11,945 (18) |
| 1; the other ten | 13,620 | 0.985; 0.972 | 3.9, 10.6 | 0.48 | 549 | 23,013 | | 16,024 (46), 14,902 (24) |
| 1; twenty | 16,262 | 0.990; 0.981 | 4.8, 14.1 | 0.53 | 954 | 43,546 | **121** | 21,683 (50), 20,165 (38), 18,431 (25) |
| 2; ten | 12,629 | 0.985; 0.972 | 4.2, 12.0 | 0.48 | 623 | 23,680 | 3 | |
| 2; the other ten | 12,455 | 0.985; 0.975 | 4.0, 10.9 | 0.48 | 604 | 22,765 | | 13,393 (16) |
| 2; twenty | 17,253 | 0.986; 0.974 | 4.2, 11.8 | 0.43 | 845 | 36,245 | 6 | 20,298 (31), 18,877 (21) |
| 3; ten | 12,958 | 0.984; 0.975 | 4.2, 15.0 | 0.49 | 598 | 23,758 | 3 | 15,245 (37), 14,178 (32) |
| 3; the other ten | 12,958 | 0.984; 0.971 | 4.0, 10.7 | 0.49 | 585 | 23,251 | | 15,245 (23), 14,178 (30) |
| 3; twenty | 21,648 | 0.983; 0.969 | 4.5, 14.0 | 0.43 | 723 | 46,834 | 1 | 25,468 (30), 23,685 (16) |
| Then twenty, with `--reach 0` | 15,036 | 0.980; 0.965 | 4.1, 13.2 | 1.11 | 897 | 30,617 | 2 | 16,168 (16) |

**The ratio of the medians is 1.38, and by round it is 1.32, 1.38 and 1.67.** No round reached 1.7. The last row's cells had been grouped for six copies, so a fresh import would do better.

The twenty's CPU for a search fell from 954 to 723 µs over the rounds, with much the same steps, while the tens' stayed near 600. The host's disturbance may explain the first round, but we did not find why the second was slow: it was so flat out too.
In the calm third round a search cost the same flat out on twenty as on ten, at 415 and 423 µs, and 130 µs more at the rated load. So what stands in the way comes with writes and with lighter load, as [applying writes on six copies and confirming leases](price-of-distribution.md) do.

Probes of 3 s passed at up to a third over what could be held, and most ratings lost two holds. Holds step down by 7 to 12%, so a rated load can be that much under the limit.
