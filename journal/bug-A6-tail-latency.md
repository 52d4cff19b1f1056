# A6: p99 is over 15 ms well below the promised load (open)

**How it showed.** The promise is 50,000 searches a second with p99 under 15 ms. With 10M vectors on 10 warm servers, 48edeca had a p99 of 5 to 7 ms at
20,000 a second. e9ff9b4, with [the stopping rule](stopping.md), had 45 to 50 ms, and 1% of its searches failed.

## Measured at 6564c74
Three alternating runs of 20 s on a 32-core EPYC, beside cc1b5db, which does not yet [confirm its leases](bug-W9-admitted.md). These are medians, with
ranges in brackets. [runs-to-d7f54cc.md](runs-to-d7f54cc.md#load) has every run, and the commands.

| Mixed workload, a second | cc1b5db: p99 in ms; failed | 6564c74 |
|---|---|---|
| 500 | 7.8 (7.3 to 8.2); none | 9.8 (9.8 to 10.6); none |
| 10,000 | 9.8 (9.3 to 10.6); one search | 14.2 (13.6 to 14.3); none |
| 20,000 | the deadline (39 at best); 3.5% (0.4% to 7.8%) | the deadline; 10.1% (8.5% to 10.8%) |
| 50,000 | the deadline; 69% (68% to 70%) | the deadline; 74% (73% to 74%) |
| Searches a second flat out, with no writes | 30,500 (29,100 to 30,900) | 23,400 (22,100 to 23,600) |
| ... servers' CPU a search, µs | 844 (829 to 878) | 1,037 (1,013 to 1,063) |

So the latest fixes made this bug worse. 10,000 a second is only just within 15 ms, and no rate between that and 20,000 was tried. At 20,000 and
50,000, 2% and 50% of the writes are refused too. No answer was wrong.

## Causes
- **At 20,000 the host is short of CPU.** A search takes three times the CPU that it took at 48edeca. Most of that is the price of the stopping rule's
  recall, and about 190 µs came with confirming leases, 80 of them in the kernel. With the writes the servers keep 24 of the 32 cores busy, beside the
  load generator, and give 18,000 full replies a second. Offered 50,000 they give 13,200: they must turn the rest away and save more writes, and the generator takes 5.5 cores.
- **Each visit waits for another server to confirm its leases.** At 10,000 a second the median search takes 3.7 ms, where it took 1.6.
- **At a low load, shadow searches seem to make half of the tail.** A fixed beam turns them off. These are single runs of 4 s at fa4be0e, with
  500 searches a second, no writes, and one core for each server:

  | | p99 in ms | Cores busy | The search's own time in walks, µs | Hand-offs |
  |---|---|---|---|---|
  | 10 servers | 13.5 | 2.2 | 699 | 0.55 |
  | ... `--beam 64` | 6.2 | 0.7 | 658 | 1.23 |
  | 20 servers | 12.4 | 4.0 | 787 | 1.04 |
  | ... `--beam 64` | 11.6 | 1.7 | 1,438 | 4.20 |

  On ten the searches themselves cost the same either way, so shadow searches take about 15% of each server's core. That is by design: an idle
  server pauses between them for as little as a twentieth as long as a busy one (`recall_monitor.rs`). A fixed beam also has no costly searches,
  so these runs cannot say how much of the tail is theirs. On twenty it is too dear to compare with.

Nothing was changed. Fewer shadow searches might shorten the tail at a low load, where it is within 15 ms already, but the monitor would be slower
to notice a low recall.

**Test.** `scripts/known-issue-load` holds 500, 10,000, 20,000 and 50,000 searches a second, and exits 1 while any of them misses a condition of the
rated load.

**Cost.** None, since nothing was changed for this bug.
