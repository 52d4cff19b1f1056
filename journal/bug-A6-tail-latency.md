# A6: p99 is over 15 ms well below the promised load (open)

**How it showed.** The promise is 50,000 searches a second with p99 under 15 ms. With 10M vectors on 10 warm servers, 48edeca had a p99 of 5 to 7 ms at
20,000 a second. e9ff9b4, with [the stopping rule](stopping.md), had 45 to 50 ms, and 1% of its searches failed.

## Measured again
Three alternating runs of 12 s on another machine. [docs/benchmarks.md](../docs/benchmarks.md#the-cost-of-the-fixes) has the commands.

| Mixed workload, a second | e9ff9b4: p99 in ms; failed | 0388d26 |
|---|---|---|
| 500 | 8.7 to 10.0; none | 10.0 to 10.6; none |
| 10,000 | 9.4 to 13.1; none | 10.0 to 10.4; none |
| 20,000 | 29 to 38; 0.16% to 0.50% | 21 to 27; at most 0.03% |

So failures at 20,000 are now within their limit, and p99 is not. 50,000 was not tried, since the host gives out at 32,000 to 33,500 with no writes.

## Causes
- **At 20,000 the host is short of CPU.** A search takes 750 µs flat out, over twice what it took at 48edeca. With the writes the servers keep 22 of
  the 32 cores busy, beside the load generator. That is the price of the stopping rule's recall.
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

**Cost.** None, since nothing was changed.
