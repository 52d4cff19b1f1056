# Why a short stall of the disk failed a thousand searches

**Problem.** In the ssd profile every hold of a minute lost 0.3 to 1% of its searches in bursts, even where the disk had room
and the median was calm. Two rounds of work on checkpoints had not ended that.

Unless it says otherwise, a figure is from 10M vectors as f32 on ten servers of three threads, on the 32-core host. Other work kept
its load average between 30 and 150, so the servers ran under `chrt -r 1`. They are good for comparing, and are not rated loads.

## Tracing a burst
We sampled `/sys/block/vda/stat` every 2 ms, recorded every write, flush and discard with `perf record -e block:block_rq_issue
-e block:block_rq_complete`, and had the servers print each failed search, second baton and fold. This is one of the seven bursts in
120 s of `trellis bench run --rate 6000`. Several removed files are being freed at once:

| ms | Reads a second | Each takes | Discards | Second batons | Failures |
|---|---|---|---|---|---|
| 0 | 49,000 | 0.5 ms | 1 | 1 | 0 |
| 20 | 49,000 | 1.7 | 4, of up to 4.5 ms | 8 | 0 |
| 40 | 59,000 | 2.2 | 8, of up to 5.4 ms | 55 | 0 |
| 60 | 90,000 | 2.3 | | 130 | 1 |
| 80 | 87,000 | 1.7 | | 209 | 19 |
| 100 | 82,000 | 1.8 | | 303 | 166 |
| 120 | 87,000 | 2.2 | | 269 | 208 |

Only 120 searches arrive in each row. Other bursts began with another program's write of 16 MB, with a pause of the whole machine
for 6 ms, or with nothing that we could see. But each went on in the same way, and the servers reported 660 to 1,020 failures.

**So the trigger hardly matters. Trellis made the burst itself.** To rescue a search from a frozen server is right, and when every
server is late it doubles the load on a disk that is already behind.

## What fed it
- **Second batons were free if their holder had been silent.** At these rates a thread hears from each server only every 60 ms or so, so
  nearly all were. Holders were then blamed and avoided, which sends searches to replicas that have cached other things.
  Now a thread is **behind** while its own searches wait for over 3 ms and half again the mean search. It then races at most two
  batons at once, blames nobody, and takes no spare baton from others. One that replaces a lost baton is as free as before.
- **Reads were first come, first served.** A search reads in two rounds on each server, and waited out the whole queue in each.
  Now the oldest search's reads go first.
- **The client asked a second server after 20 ms,** for free if the first was silent. Now it does not while most servers have had an
  overdue search in the last 100 ms, unless this one is silent while another answers.
- **The disk does less when it is asked for more.** See below.

To compare these, a throwaway switch changed the rules every 1.3 s under a steady load, and each time one large direct write
stalled the disk. These are the failures that servers reported after a stall, as the median and the most of 11 or 12. The second
machine was a virtual one of 8 cores, with 4M vectors on four servers, and 8 or 9 stalls for each rule.

| | The host: 7,000 a second, stalls of 19 ms | The other: 9,000 a second, 9 ms |
|---|---|---|
| As it was, but for the depth and the freeing below | 1,296; 1,764 | 417; 1,057 |
| Threads that are behind do not race (6d7f459, 33007d2) | 39; 471 | 177; 1,517 |
| ... and the oldest search is read for first (33007d2) | 0; 960 | 2; 450 |
| ... or the client holds back (759f3cd) | 0; 43 | 13; 201 |
| **All three** | **0; 68** | **0; 234** |
| ... and no steering by backlogs, which was not kept | 0; 5 | 22; 465 |

## How deep a queue
The device has 128 tags, and thirty threads kept eight reads each in flight. `fio --ioengine=io_uring --direct=1 --rw=randread
--numjobs=30` over the segments, twice, and then the servers themselves from cold, under `--concurrency 400` for 4 s, once:

| In flight for each | 2 | 3 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| fio, thousands of reads a second | 97, 94 | | 85, 102 | 51, 70 | 41, 34 |
| Trellis | 89 | 102 | 94 | 90 | |

So the threads of a server, or of all the servers that `trellis cluster` starts on one host, now share 120. The gain for Trellis is
within the noise of these runs. A depth that adapts to the latency was not built: a busy thread cannot tell the disk's delay from its own.

## Freeing
Each removed file had a thread of its own to shrink it, and one of under a megabyte went at once. A fold removes some twenty. Now one
thread frees them in turn (5ac21dc). That was not measured apart. To reuse files instead was not built: beside `fio`, a paced discard of a
megabyte took 1 to 3 ms, and the reads went on at their usual rate.

## Tried, and not kept
**Spacing the control thread's turns by how long searches wait for the disk** (ffea731). At 6,500 a second, twice each and alternately, the
disk had 15% fewer writes and as many flushes, searches were not clearly quicker, and the median write took 39 and 46 ms instead of 20 and 25.

## Wrong guesses
- That folds, flushes or discards stall the disk for long enough to matter. In 120 s with 23 folds, no discard took over 5.4 ms.
- That the first fix was enough. It halved the failures after a stall of 29 ms, and the budget of 24 batons a thread still made 900.
- That `chrt` only settles who gets a core. It also raises the class of a thread's I/O, and other programs' writes then starved in the kernel's
  queue until they had filled it. Later runs set the class back with `ionice`. The first trace above did not.

## What is left
**No hold passed on the machines that this work had,** so it sets no rated load. [docs/benchmarks.md](../docs/benchmarks.md) has those. Where it says "after",
turns were still spaced by the disk.

| `trellis bench run --rate 8000` | Seconds | Failed | p50, p99 in ms | Reads | Written for an insert |
|---|---|---|---|---|---|
| The 8-core machine, before | 60 | 1.41% | 2.5, the deadline | 8.7 | 28 KB |
| ... after, with 18 folds and recall 0.963 | 330 | 0.19% | 2.2, 18.4 | 8.4 | 16 KB |
| The busy host, after | 65 | 0.45% | 2.2, 27.6 | 8.3 | 14 KB |

- In the two largest bursts that were left on the 8-core machine, a read took its usual 0.3 ms and search threads were kept from running for 6 to 9 ms at a
  time. The servers and the generator used over five of its cores, and its host took 2% of them. On the busy host the generator itself ran up to 53 ms late.
- The p99 of the 11 windows of 10 s in which a fold began had a median of 15.7 ms, and of the other 22, 12.0 ms. That is **1.3 times**, where the aim is at
  most 1.5, but both sorts ranged from 4 ms to the deadline. No large segment was rewritten in that run.
- Twice the host's disk did nothing at all for a quarter of a second, once with a discard in flight. It also fell to half its speed for a tenth of a second at a
  time. No rule helps against a stall that outlasts the deadline, and one of 60 ms a minute is all that 0.1% allows.
- A search reads as much as before. A third round of reranking would save about 0.3 of 12 records at equal recall, by a throwaway model, and was not built.
