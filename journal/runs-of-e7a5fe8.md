# Runs of e7a5fe8

These were the manual's figures until [waits in series](waits-in-series.md) were cut and [worn graphs](worn-graphs.md) got less slack. They are for 10M vectors on an idle 32-core EPYC.

## The rated load

**By the medians, the rated load is 3.2 times d7f54cc's, and the aim of 6 times is missed.** The builds ran alternately on ten warm servers that shared no files.
Each cluster was loaded once, so later runs follow the earlier ones' writes, and e7a5fe8's also their [faults](#faults-and-overload).

    trellis bench load --rows 10M --seed 270372
    trellis bench run --concurrency 640 --inserts 0 --deletes 0 --deadline-ms 1000
    trellis bench rated --traffic skewed

| | d7f54cc | e7a5fe8 |
|---|---|---|
| **Rated load,** skewed, held for 60 s | 11,582, 10,138, 11,582 | none found in 270 s, **38,514, 37,404** |
| ... p99 of a search, ms | 12.9, 12.2, 13.6 | 10.6, 12.4 |
| ... p99 of a write, ms | 66, 59, 78 | 68, 76 |
| Searches alone, flat out: searches a second | 29,454, 29,542, 28,678 | 87,253, 77,447, 86,813 |
| ... recall | 0.978, 0.975, 0.974 | 0.976, 0.981, 0.981 |
| ... servers' CPU a search, µs | 893, 891, 923 | 299, 344, 306 |
| ... steps | 92, 92, 92 | 117, 149, 151 |

Other shapes of collection, and a peer, have been [timed only on a busy host](../journal/width.md).

## Faults and overload

**Every aim is met but that for doubling.** These are runs of e7a5fe8 on ten servers with files of their own. Each figure covers 10 s.
The rated loads of runs 2 and 3 were 38,514 and 37,404. In run 1 none was found within 270 s, so 30,000 stood in.

    scripts/outage --dir c --rated RATED --traffic skewed --samples 500 --cases CASES

| Case | Load | Run | p99 in ms | Failed |
|---|---|---|---|---|
| A server is killed, and then returns | 80% | 1; 3 | 8.8, 8.2; 11.0 | at most 0.014% |
| It is frozen, and then wakes | 80% | 1; 3 | 9.6, 8.7; 11.6 | at most 0.009% |
| One pauses for 20 ms, five times a second | 80% | 2 | 13.2 | 0.007% |
| One is rebuilt | 60% | 2; 3 | 9.0, 8.3; 9.4 | at most 0.013% |
| Ten more join, on the same 32 cores | 60% | 3 | **20 to 118** | **0.02 to 4.4% for 80 s, and then 66%** |

At twice the rated load, 107 to 108% of it was answered in full in run 2. Run 1 answered 45,000 of 60,000 a second.
The writes that a dying server held end unknown: 48 to 90 after a kill, and 584 and 1,137 after a freeze.

## Scaling on one host

    scripts/scaling --seed 8102 --seconds 30 --probe-seconds 3 --warm-up 1

| At 435f49a, with AVX2 | Rated load | Flat out | Recall | Hand-offs |
|---|---|---|---|---|
| 10 servers | timed out, 12,700, 17,200 | unknown, 26,000, 34,600 | 0.977 to 0.979 | 0.42 |
| 20 servers | 10,600, 16,100, 25,800 | 41,000, 38,500, 46,100 | 0.972 to 0.974 | 0.83 |

The machine's own host took much of its CPU in the first two rounds. The third gives 1.50 times the rated load, so **the aim of 1.7 is missed.**
