# Thirty switches for the tail, and a core for each driver

**Problem.** At the rated load over a third of the cores were idle, while [search threads waited for one](where-the-time-goes-on-one-host.md#threads). The guess was that better queueing would raise 31,000 searches a second to 45,000.
Earlier pages had tried many remedies, each in a run or two, which could not show a gain under 10%.

**Method.** A throwaway build read its switches from shared memory. Every 0.6 s of one run, all of them were drawn anew, with the threads' cores and priorities. Later draws favoured the levels that had done well.
A robust regression then gave each one's effect on the logarithm of a window's figures. The switches, the losing designs and the scripts are in [seats.patch](seats.patch), against dc664875.

## Each switch's own effect
A release build ran on 32 cores of an EPYC without AVX-512, with ten servers, 10M × 96 as f16 (seed 800102), and skewed traffic with writes. Default servers had 562 windows at 32,600 to 36,200 a second, and answered 50,900 flat out.
Servers of one core had 200 windows at 12,700, and answered 23,100. Figures are in per cent. The standard error of p99 is 1 to 2 for default servers, and 6 to 7 for one core. **Bold** ones were kept.

| | Default: p99 | p50 | Servers' CPU | One core: p99 | p50 | CPU |
|---|--:|--:|--:|--:|--:|--:|
| **Slices three times as long** | −3 | +1 | −4.1 | −9 | −1 | −3.8 |
| **A driver's turn ends with a later job of a search that is 2 ms old** | −6 | −3 | +1.0 | −7 | −2 | +0.5 |
| **The client never lingers** | −3 | −9 | +0.1 | 0 | −11 | −0.1 |
| ... only for searches near another server's cells | −3 | −3 | −0.3 | −6 | −4 | −0.7 |
| **A core for each driver** | −2 | −1 | +1.0 | | | |
| ... and the other threads on any other core | +2 | +3 | +4.6 | | | |
| ... and each worker tied too | +3 | +4 | +0.9 | | | |
| Two cores left to the generator | +1 | 0 | −1.2 | | | |
| A baton that is 3 ms old starts a round of probes | −3 | 0 | +0.7 | −6 | 0 | −0.3 |
| Any baton does | −4 | −5 | +1.5 | −11 | −15 | +2.5 |
| Rounds of 6 visits, not 12 | 0 | −5 | +0.4 | −11 | −10 | −2.3 |
| Rounds of 24 | +1 | +3 | −0.3 | −7 | −1 | −1.0 |
| Turns of 200 µs, not 400 | −3 | −5 | +1.5 | −4 | −7 | −1.3 |
| Turns of 800 µs | +10 | +10 | −1.4 | +1 | +5 | −0.9 |
| Workers are woken at 0.4 times the backlog | −1 | −3 | +4.3 | | | |
| ... at twice the backlog | +13 | +16 | −1.9 | | | |
| Two workers, not three | +4 | +1 | −0.4 | | | |
| No polling | +5 | +4 | −0.6 | | | |
| New searches near another server's cells go first | +3 | +3 | +0.8 | | | |
| A driver may run later slices | +3 | +2 | −0.4 | | | |
| One linking job at a time | −2 | −1 | −0.8 | | | |
| The generator naps for 250 µs, not 500 | −4 | −7 | +0.1 | | | |

These moved default servers' p99 by 2% at most: later visits bypassing a full pool, a larger pool, later slices that do not wait for linking at the gate, shorter closings, hedging three times later,
more or less weight for backlogs in choosing a server, counting the client's own searches in flight, no yields, time slices or batch scheduling for workers, linking or the generator, and linking that naps or roams.

Rounds that leave early were not kept, since a round costs [twenty servers](price-of-distribution.md) twice as much. One linking job at a time would cap inserts. Shorter naps would change the measure, and not the product.

## What was kept
- **A longer first slice.** For 100 searches there were nine later slices, each of which may begin in another thread's cold caches. With three times the length there were 0.7.
  Only the first slice of a visit grew, by the time that its steps take at that dimension and the time that is left. Searches with a filter or a beam, and exact ones, keep the short slice.
- **A lagging search ends its driver's turn,** so that its baton or result leaves before more jobs run. Shorter turns for all cost more CPU, and gain half as much.
- **The client does not linger.** [That once saved](client-batches.md) the servers 55 µs, when every search thread had its own connections. On five servers, three runs of 3 s each way gave 36,300 to 37,500 a second flat out without it, and 34,700 to 36,300 with it.
  The generator took 37 µs in place of 34 there, and the same 47 at a fixed rate. A network on which packets are dearer was not tried.
- **A core for each driver,** its *seat*. On the quiet host it hardly moves the median window, but in two of three runs below it had far fewer bad ones. Its large gain is beside other programs.

The four were not timed together as they were built, and this experiment sought no rated load. The third row below is the nearest.

| Whole settings, in turn, 7 or 8 windows of 2 s: median p99 in ms; share over 15 ms | 31,800 a second | 35,900 | 39,300 |
|---|---|---|---|
| As it was | 12.5; 0.45% | 12.4; 1.83% | 16.4; 6.07% |
| Seats alone | 12.0; 1.08% | 11.8; 0.33% | 14.7; 1.08% |
| No seats. Long slices, early ends of turns, short naps and three small switches | 11.0; 0.32% | 10.5; 0.17% | 12.5; 3.24% |
| ... and seven more, with no lingering and short turns | 10.1; 0.99% | 9.3; 1.65% | 10.6; 4.76% |

## Seats beside other programs
Five servers held 2M vectors on 12 cores of an EPYC with AVX-512, beside builds of a lower priority, at 27,500 a second. There were 260 windows of 0.5 s. With no core ever idle, the kernel leaves a server's threads queued behind each other.

| Cores | p99 against overlapping cores | CPU |
|---|---|---|
| The other threads keep off the drivers' cores, and a driver may use any of its server's | 0.95 ± 0.08 | +1% |
| **... and each driver is tied to its core** | **0.45 ± 0.04** | +2% |
| ... and the other threads may use any of the remaining cores | 0.46 ± 0.04 | +4% |

So the form that [seemed safe](threads-at-the-limit.md#cores-and-threads) gains nothing. Beside builds of the same priority, the last form gave 0.64 ± 0.05.
A driver is tied only while its server polls, so that idle clusters on one host do not all queue for the same cores. A server without `--cores` has no seats, since it cannot know which cores others have taken.

## What stands in the way
**The guess was wrong: by estimate, 45,000 a second with writes is about all that this host can answer at any latency.** Flat out and with no writes it answered 50,900, and writes add a sixth to a search's CPU.
Oldest first, one queue for a server, and choosing a replica by its backlog were all there already. With every good switch the median window had a p99 of 10.6 ms at 39,300, but one window in four was far worse.
We did not trace those windows. From one run to the next, with another hot region and 2.5% more load, hand-offs went from 0.52 to 0.70, a search from 560 to 622 µs, and the share over 15 ms from 1.3% to 8.6%. So what is left is CPU, and the margin for such regions.
