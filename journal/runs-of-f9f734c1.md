# The rated load of f9f734c1 against 5b5237a6's

**By the medians it is 1.66 times, where the aim was five. The host was disturbed, so that ratio is uncertain:** 5b5237a6 had 20,660 to 24,566 in [calmer runs](runs-of-b01cb7d9.md), and this build's best is 1.3 times the best of those.

Release builds took turns on 32 cores of an AMD EPYC without AVX-512. Each run had a new cluster of ten servers, its own import and its own generator. The seeds were 730201 to 730203, one for each round.

    trellis cluster up --dir c --servers 10 --base-port 7700 --share-files
    trellis bench load --rows 10M --datatype f16 --seed SEED
    trellis bench rated --traffic skewed --from RATE --prime-seconds 5 --probe-seconds 3 --warm-up 1 --seconds 60

`RATE` was first 22k for 5b5237a6 and 36k for f9f734c1, and then the build's last result. *Withheld* is the core-seconds for which the machine waited for its own host during a run. In calm runs it is about 2.

| Build, round | Rated load | Recall; sparsest tenth | p50, p99, p99.9, ms | Hand-offs | Servers' µs a search | p99 of a write, ms | Import, s | Withheld | Holds that failed first, with their p99 |
|---|---|---|---|---|---|---|---|---|---|
| 5b5237a6, 1 | 19,319 | 0.990 | 4.3, 11.0, 18.9 | 0.55 | 916 | 59 | 93 | 10 | |
| f9f734c1, 1 | **4,309** | 0.984; 0.976 | 2.5, 9.2, 16.2 | 0.52 | 1,645 | 28 | 108 | 96 | |
| 5b5237a6, 2 | 16,421 | 0.988 | 4.2, 10.7, 19.3 | 0.64 | 1,038 | 63 | 98 | 107 | 19,319 (59), 17,967 (45) |
| f9f734c1, 2 | 32,258 | 0.983; 0.970 | 3.9, 11.4, 19.0 | 0.50 | 541 | 166 | 94 | 6 | 34,686 (22) |
| 5b5237a6, 3 | 14,689 | 0.988 | 4.9, 13.2, 23.0 | 0.52 | 1,236 | 77 | 87 | 33 | 19,586 (15.0), 18,215 (15.2), 16,648 (16.0) |
| f9f734c1, 3 | 27,210 | 0.984; 0.975 | 3.5, 9.7, 15.6 | 0.47 | 599 | 166 | 99 | 15, over a longer run | 36,280 (22), 33,740 (51), 30,838 (25) |

In this build's first round, probes failed at 36,000, 18,000, 9,000 and 4,500, which capped all later rates. The host withheld 96 core-seconds in that run, which is the likely cause, but we cannot show when.
5b5237a6 does not report the sparsest tenth. No answer was wrong in the five holds whose count was printed, and no rating was ended by one.

These runs are from before f8f43d92, which holds the gate up less, and 3103b466.

## The marketplace mix has no rated load

    trellis bench load --rows 10M --dim 256 --datatype f16 --payloads --seed 640117     # 208 s, with 9 GiB a server
    trellis bench rated --filter marketplace --k 100 --change-share 0.5 --p99-ms 25 --traffic skewed --from 2k --prime-seconds 10 --probe-seconds 3 --warm-up 1 --seconds 20 --samples 1000

Holds at 601, 530 and 438 a second all had a p50 of 7 to 8 ms, a p99 of 29 to 30, and 0.13 to 0.16% partial or failed, on about five cores. So its tail does not depend on the load. The time ran out during a hold at 318, and recall was not scored.
