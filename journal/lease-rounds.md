# Confirming leases at a fixed cost

**Problem.** Since [W9](bug-W9-admitted.md), no hit left a server before its grantors had answered a probe. A profile of d7f54cc gave that a quarter of the CPU, and most of
the p99 below saturation. Each thread probed for itself after each walk, and a search waited for a round trip at every holder ([A14](bug-A14-probes-while-cells-change.md)).
Trusting the client's clock would remove the probes, but adds an assumption. A shortcut for servers on one host would only flatter a benchmark.

## The design
1. **A visit notes the number of the server's next round as it arrives.** Any answer to that round or a later one serves it, on any thread. A visit that has queued is often
   confirmed before it walks.
2. **A round asks only for the leases that waiting visits have used,** by a greedy cover of their grantors. Nothing is sent for a visit that is still queued. That was the
   first plan, but it must cover every local partition, and with a walk of 50 µs there is nothing left to overlap.
3. **A round waits for as many searches as the last one had,** counting those that came while it was out, as a log's group commit does. It waits for at most 24, or 2 ms. So
   searches that come one at a time never wait, and one overlap is enough to begin sharing.
4. **The baton goes on.** Its results name the undecided check, and the holder tells the coordinator when it has passed. Only the last holder waits.
5. **A restart begins from the start.** The coordinator used to keep the baton as it last left, but that may now rest on a lapsed lease.

Each holder still uses only readings from after the baton reached it, which the argument about moved vectors needs. One confirmation for a whole search would be unsafe.

## Its own gain
6dcd4aac against 1224ab3d, alternately, on a 32-core EPYC guest that ran nothing else, though its host was busy. Ten servers of three threads, 1M × 96, no writes, the old walk, no LTO,
`trellis bench run` for 4 s. No answer was wrong. The parts of the design were not timed apart, and the higher limit for shedding, below, is included.

| | Before | After |
|---|---|---|
| 640 in flight: full replies a second | 30,062; 31,388; 34,294 | 36,491; 32,532; 39,132 |
| ... servers' CPU a search, µs | 825; 794; 765 | 718; 743; 689 |
| 20,000 a second, skewed: servers' CPU, µs | 1,060; 1,048; 1,063 | 933; 922; 921 |
| ... of that, search threads in the kernel | 265; 254; 267 | 185; 188; 174 |
| ... p50, ms | 11.1; 12.5; 10.2 | 6.5; 8.7; 4.4 |
| ... p99, ms | 53; 47; 31 | 17; 50; 9.5 |
| ... partial or failed, of 79,937 | 3,070; 686; 4 | 0; 1,222; 0 |

That is 10 to 12% of the CPU, and not the quarter that removing all probes had gained in the profile.

## What was tried
Eight one-thread servers, 1M × 96, no writes, the old walk (which relies on every local lease), 10,000 searches a second for 6 s. The host was busy, so these are single runs, from
a spell in which the threads hardly waited for cores.

| | Servers' CPU a search, µs | Of that, search threads in the kernel | p50, p99, ms |
|---|---|---|---|
| Before | 650 | 149 | 3.9, 12.0 |
| Rounds 1 ms apart | 610 | 131 | 3.0, 7.2 |
| 2 ms, and a middle holder waits 1 ms to spare its message (8eb70949) | 550, 567 | 103, 108 | 3.3, 7.9 and 3.5, 8.6 |
| **2 ms, and no holder but the last waits** | 515 | 99 | 3.0, 6.3 |

These still had a bug, which a unit test that counts rounds then found: each review counted a waiting search again, so rounds left before they were full.

Not built: a reading of the clock and an echo on every message, as NTP has. The newest visits would still need a probe in nearly every round.

## What it broke
- **A closed loop was shed.** With 256 in flight, replies took 11 ms before and after. But half of that had been a wait for probes, and now all of it was in the first queue, beyond the
  sixth of the deadline at which a standing queue is shed. 3 to 9% of searches were refused. The limit is now a third, which the search can afford since it waits for nothing else.
- **A fault test ceased to test.** It paused a coordinator 50 µs into its visit, and needed the probes to have left by then. Its own count of such searches showed that.

## Checks
`unconfirmed-results.patch` lets a coordinator reply without waiting, and `early-round.patch` accepts an answer to any round. Three of the simulator's tests of paused machines catch each.
