# A5: twenty servers do not carry 1.7 times the searches of ten (open)

**How it showed.** At e9ff9b4, with 10M vectors and one core for each server, ten servers answered 11,900 to 13,100 searches a second flat out, and
twenty 13,700 to 15,100: 1.14 times as many. The CPU for a search rose from 715 to 1,130 µs.

## Measured at 6564c74
Three rounds of `scripts/known-issue-scaling` on a 32-core EPYC. Two clusters of ten ran at once, and their figures are means.

| | 10 servers | 20 servers |
|---|---|---|
| Searches a second | 8,863, 8,881, 9,858 | 13,757, 12,431, 13,698 |
| CPU a search, µs | 1,017, 1,016, 907 | 1,302, 1,444, 1,303 |
| ... the search threads', in user mode | 845, 842, 754 | 1,036, 1,141, 1,038 |
| ... and in the kernel | 146, 147, 134 | 225, 253, 225 |
| ... the control threads' | 22, 22, 16 | 37, 47, 36 |
| Recall | 0.976 | 0.973 to 0.975 |
| Steps, and codes scanned | 86, and 8,700 | 94, and 9,400 |
| Hand-offs | 0.55 | 1.07 |
| Cores busy | 9.0 | 17.8 to 17.9 |
| Busiest server's CPU over the mean | 1.01 to 1.03 | 1.03 to 1.04 |
| Seconds that the machine's cores waited for its host | 8.9, 2.6, 0.5 | 1.2, 8.2, 1.3 |

The rounds give **1.55, 1.40 and 1.39**, and the median rates **1.54**. The third round was the least disturbed.

**The ratio is not steady.** cc1b5db, which does not yet [confirm its leases](bug-W9-admitted.md), ran [in turn with it](runs-to-d7f54cc.md#scaling), and gave 1.54, 1.36 and 1.73,
or 1.50 by the medians. Its CPU for the same steps differed by 17% between rounds with little waiting. Shorter runs of fa4be0e on another machine gave 1.60 to 1.81. So the
latest fixes cost both sizes a sixth to a fifth of their searches, but we cannot say that they changed the ratio. Nor do we know why it is better than 1.14:
e9ff9b4 was not run beside any of these.

## Where the extra CPU goes
By the medians a search costs 28% more on twenty, and 1.7 allows 18%.

- **Two thirds of that is the search threads' own work.** A walk has a tenth more steps and codes, and twice the hand-offs, and each new holder has to begin.
- **Most of the rest is their time in the kernel.** It grows by 80 µs, where it grew by 40 at cc1b5db. The likely cause is that a new holder may have to probe for its own leases.
- **It is not imbalance, the disk or idling.** Both sizes keep about 90% of their cores busy, and a search reads next to nothing.
- **At fa4be0e no walk was done twice.** The steps that all servers counted were within 1% of those in the replies, and `perf` showed nearly the same flat
  profile at both sizes. Neither was checked again.

We found no defect to remove, and changed nothing.

**Test.** `scripts/known-issue-scaling` exits 1 while the medians give less than 1.7. Rounds differ so much that it might pass by chance, so one pass
does not close this. The promise itself is about separate machines, where nothing has been measured since the stopping rule.

**Cost.** None, since nothing was changed.

## The rated load, at 14884cc0
The promise is about the main job, so `scripts/scaling` now finds each size's rated load. These runs were on an idle 32-core EPYC with only AVX2, with holds of just 6 s, and the figures are about their medians.

| | 10 servers | 20 servers |
|---|---|---|
| Flat out, a second | 24,100, 25,700, 24,500 | 39,600, 40,800, 39,200: **1.62** times |
| Rated | 13,100, 14,400, 13,300 | 19,400, 20,300, 16,900: **1.46** times |
| Hand-offs; steps | 0.48; 134 | 0.97; 145 |
| µs for a search with its writes | 655 | 863 |
| ... the search thread's, in user mode | 395 | 499 |
| ... and in the kernel | 88 | 152 |
| ... the control thread's | 103 | 137 |
| ... linking | 54 | 67 |
| Busiest server's CPU over the mean | 1.02 | 1.03 |

- **Balance is not the cause.** Biases for hand-offs could gain 2% at most, so they were not built.
- **A paced search pays twice as much for a hand-off as one flat out,** going by the search thread's time. Our reading is that fewer messages share a packet and a waking.
- **Nor can the rule for hand-offs close the gap.** Of the 0.4 further hand-offs on twenty servers, 0.3 are second and later ones, and sparse queries have [no recall to spare](even-effort.md).
- **No one function does.** On 13 one-core servers the largest that belongs to hand-offs, `gain::estimate`, took 4% of the search thread, and the kernel 27%.

## Fewer peers
A server sends lease probes and log entries to each server with which it shares a partition. The [penalty for such pairs](copysets.md) trades those peers against hand-offs.

| Penalty, at 10M on 20 servers, in one process | Peers | Hand-offs |
|---|---|---|
| None | 12 | 0.76 |
| **0.004**, as larger clusters have | 10.2 | 0.77 |
| 0.012 | 7.2 | 0.80 |
| 0.03 | 4 | 1.00 |

Twenty servers with 1M vectors ran alternately with no penalty and with 0.011, on 16 cores of a busy host. With it a search took about 5% less CPU, and 14% less in the search thread's kernel.
But the median latency was a tenth or more higher in all six paced pairs, and the busiest server a little busier. That does not show a higher rated load, so only the small penalty is used. Its own effect was not timed.

## At 435f49a
[runs-after-d7f54cc.md](runs-after-d7f54cc.md#scaling) has the rates. The machine's cores waited for its host for 1,365 and 191 s in the first round's two runs, 275 and 122 in the second's, and under a second in the third's.
The second round gives 1.26 and the third **1.50**, with recalls 0.006 apart. One clean round cannot show a change from 1.46.

| µs for a search with its writes, in the third round | 10 servers | 20 servers |
|---|---|---|
| All | 481 | 659 |
| The search thread's, in user mode | 295 | 403 |
| ... and in the kernel | 60 | 94 |
| The control thread's | 85 | 112 |

1.7 allows 18% more, and this is 37%. A cheaper walk helps both sizes, and not their ratio. What is left to try is a halo: copies of the vertices just beyond a server's borders, in the memory that a larger cluster has to spare.

[many-peers.md](many-peers.md) has a later profile of a hand-off, and what fewer partitions would gain.

**Since then,** f41e4b8a replaced `scripts/known-issue-scaling` by `scripts/scaling`.

## At 6d25ddbd
**On one host the medians give 2.01, so the aim is met there.** One round of three is under it, and the twenty's median is 1.72 times the best round of the tens.
This stays open, since neither separate machines nor `--reach 0` were measured again, and 200 small servers are as they were.

The sizes took turns on an idle EPYC without AVX-512, with 10M vectors and holds of 60 s. Each was imported once, and restarted for each round.

    scripts/scaling --seed 930117 --seconds 60 --probe-seconds 3 --warm-up 1

| Round | Two tens, rated | p99, ms | µs a search | Twenty, rated | p99, ms | µs a search | Ratio | Steal, tens; twenty |
|---|---|---|---|---|---|---|---|---|
| 1 | 10,978, 12,160 | 9.7, 14.3 | 655, 666 | 25,873 | 14.8 | 653 | 2.24 | 0.23%; 0.02% |
| 2 | 15,576, 14,486 | 14.5, 11.1 | 574, 552 | 23,801 | 11.9 | 661 | 1.58 | 0.05%; 0.05% |
| 3 | 12,472, 13,225 | 10.8, 11.5 | 606, 593 | 26,603 | 14.2 | 632 | 2.07 | 0.02%; 0.02% |

Recall was 0.984 to 0.985, except for the twenty's first round, with 0.990. The busiest server took at most 1.02 times the mean CPU.
**The tens' rating is the unsteady part.** In rounds 1 and 3 they stepped down several times, and three of those four holds ended with a p99 under 12 ms. So 2.0 probably flatters the twenty.
Since 9f0e2d4f the twenty's median has gone from 17,253 to 25,873, on another day's host. [One exchange a beat](one-exchange.md) and [probes by datagram](probes-by-datagram.md) came between, and were not timed apart here.
