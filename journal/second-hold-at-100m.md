# The second long hold at 100M

**Question.** [The first](where-the-time-goes-on-one-host.md) had 0.15% of searches partial at any rate, and grew slower from its eighth minute. Did the changes for [bug 730](bug-730-fallback-at-100m.md) and for [anchors](bug-704-hints-and-anchors.md) mend those?

**Both are mended. But the run gave no true rated load, because it began on cold caches.**

**Method.** One release build of 50b028d6, on 32 cores of an AMD EPYC without AVX-512. All servers were restarted before the rating and again before the hold, and then searched flat out for 12 s. The host withheld 2.6 and 10 core-seconds.

    trellis cluster up --dir c --servers 10 --share-files --memory 11GiB
    trellis bench load --rows 100M --datatype f16 --seed 810101         # 1,419 s
    trellis bench rated --traffic skewed --from 22k --prime-seconds 3 --probe-seconds 4 --warm-up 1 --seconds 15
    trellis bench run --rate 15640 --traffic skewed --seconds 813 --samples 4000

| At 15,640 a second, with writes | The first minute | Each later minute | All 813 s |
|---|---|---|---|
| p50, ms | 4.7 | 2.9 to 3.3 | 3.2 |
| p99, ms | 80 | 8.8 to 10.5 | **39** |
| Partial or failed | 10.8% | 0.004 to 0.008% | **0.80%** |
| Servers' µs a search | 1,028 | 873 to 977 | 922 |

So the hold as a whole failed. Recall was 0.978, and 0.964 in the sparsest tenth, with the first minute's failures as 0. No answer was wrong and no write refused. An insert wrote 6.4 KB, where it had written 39.
Searches took 195 steps and 0.50 hand-offs. Of them 88% were at rung 2, 9.9% at 3 or 4, 1.2% at 5 or 6, and 0.1% at 7.

## The wrong guess: that 12 s would warm the caches

At 10M a few seconds do. Here ten servers fill their caches from one disk, and that took about 45 s from their start. Meanwhile they answered 6,000 searches a second flat out.
All but 831 of the hold's 101,700 failures came in its first 30 s. Of them, 14,400 came in a burst from 26 to 30 s in which the generator was late, for a reason that we did not find.

The rating suffered in the same way. Its probes at 22,000 and 11,000 failed while cold, and [capped it](bug-810-one-probe-capped-a-rating.md) at 10,534, which was held for 15 s with a p99 of 9.7 ms.

## What sets p99

It was about 10 ms at both rates, on 11 and 14 busy cores. At the lower, the slowest 1% took 13.8 ms, 1,266 steps and 3.4 hand-offs: 5.2 ms in hand-offs, 4.3 walking on the first server, 2.0 in sockets and 1.7 in queues.
So the long searches use two thirds of the bound before any queue forms.
