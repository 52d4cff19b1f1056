# Probes by datagram, answered by whichever thread has the core

**Problem.** Twenty one-core servers carry 1.53 times the load of ten, and 1.69 times if they [confirm no leases](lease-rounds.md). A busy server asks about five peers every 3 ms, and its replies wait for the slowest.
We took that for a cost in CPU, to be cut by a cheaper packet. **By a model, half of it is the wait. And packets did not get much cheaper.**

**Method.** Fourteen servers of one core each held 1.5M `f16` vectors in six copies (`--reach 0.43`), so each asked 5.1 peers, as among twenty. They took even traffic with writes, on an EPYC without AVX-512 whose other cores were
busy, without LTO. Throwaway builds like [this one](probes-by-datagram.patch) changed their settings every 140 to 340 ms of one run, in shuffled order. A figure is the median of a setting's windows. The host's speed varied twofold between runs, so only rows of one table compare.
Every run near the rated load was disturbed or overloaded under all settings. **No rated load was measured here.**

## What a model says
The patch also has a queueing model of one-core servers, with their turns, hand-offs and the control thread's bursts. Its costs of a walk were set to match the measured CPU. It then rates ten at 14,000 a second and twenty at 20,200,
or 24,800 with no probes, where real ones reached 13,800, 21,100 and 24,500. Its rates vary by about 1%, and are **not measurements.**

| Twenty servers | Rated load | p50, ms |
|---|--:|--:|
| As before: a packet costs 25 µs | 20,200 | 4.8 |
| Packets are free, and the wait stays | 22,400 | 4.7 |
| A packet costs 20 µs | 20,400 | 4.7 |
| ... and is answered between jobs; or in control turns; or both | 21,100; 21,300; 21,600 | 4.3 to 4.5 |
| **Both, at 22 µs: what was built** | **21,400** | 4.3 |
| ... and a round leaves early for a baton that is 6 ms old | 22,100 | 4.4 |
| ... and rounds are otherwise 5 ms apart | 22,300 | 5.4 |
| ... 5 ms apart for all | 20,800 | 5.4 |
| Later holders need no round of their own, at 25 µs (unsafe) | 22,300 | 4.6 |
| No probes (unsafe) | 24,800 | 2.8 |

The slowest searches are those that meet a control thread's burst. So do their probes, since servers keep one beat. Ten servers gain 3% from what was built, and twenty 6%.

## The design
1. **A probe is a sealed datagram** to the peer's usual port. The asker draws a key, and sends it over the link that it has anyway, so the datagram is trusted as far as that link, and no longer than it lasts. The link is used until
   a datagram has been answered, whenever the last is unanswered, and before format 10. So a firewall, a proxy or an older server needs nothing.
2. **Any thread can answer it.** That is what a connection cannot offer. The driver looks in between jobs, and the control thread as it passes the gate, at most every 100 µs. Nobody is woken for it who would not have been.
   A [thread that only answers](price-of-distribution.md) had cost 70 µs a search.
3. **A driver gets a turn only when a whole round has been answered.** Each probe and each answer used to cost one.

**Why it is safe.** A reading still counts only if it answers a round that left after the visit arrived, and the clock is read after the probe is received. Which thread reads it does not matter.
What is new is that an answer can be repeated, or come very late. A machine that has gone back with its memory used to number its rounds again, and would take such an answer for a new one. So a round is now numbered by its nanosecond,
and only the very numbers that were sent are accepted.

The model checker had trusted every clock. `lease_model/pauses.rs` now pauses the reader with any set of other machines, or takes it back to a snapshot, and delivers old answers. It runs the production `Leases` and `Grantors`, and has its own copy of the rule for rounds.
It finds no stale answer, and finds one if the reader trusts its clock, if an earlier round counts, if one voter confirms a read replica, or if rounds are numbered again.

## Measured
At 11,000 searches a second, 74 windows each. Differences of CPU are good to about 5 µs, and a window's p99 to about 0.5 ms.

| | Search thread, µs | Other threads | Turns | Probes | A round's trip: p50, p90, p99, ms | A search's p50, p90, p99 |
|---|--:|--:|--:|--:|---|---|
| On the links | 582 | 203 | 4.7 | 2.4 | 0.65, 1.55, 3.09 | 3.9, 6.4, 8.8 |
| Datagrams | 562 | 200 | 3.1 | 2.4 | 0.55, 1.43, 2.88 | 3.9, 6.3, 8.9 |
| ... answered between jobs | 568 | 199 | 3.2 | 2.5 | 0.44, 1.24, 2.64 | 3.7, 6.2, 9.0 |
| ... and in control turns | 564 | 215 | 3.2 | 2.7 | 0.36, 0.77, 1.72 | 3.6, 6.0, 8.7 |
| ... 5 ms apart, and early for old batons | 525 | 215 | 3.1 | 1.8 | 0.39, 0.84, 1.79 | 4.3, 7.2, 9.8 |
| No probes (unsafe) | 436 | 203 | 2.8 | 0 | | 1.8, 3.5, 6.4 |

Quicker answers make rounds a tenth more frequent, since a round waits for as many searches as came during the last. That spends most of the CPU that datagrams save, on less waiting.

Later runs, on a busier host, compared the links with all of the design. Each pair is before and after.

| Servers; searches a second | Search threads, µs (median of the differences) | Other threads | A round's trip: p50; p99, ms | A search's p99 |
|---|--:|---|---|---|
| 14 of one core; 5,300 | −24 ± 14 | 267, 283 | 8.3, 5.6; 24, 16 | overloaded |
| The same | −30 ± 13 | 243, 268 | 4.8, 3.4; 20, 14 | 35, 35 |
| The same; 8,800 | −20 ± 7 | 189, 202 | 4.3, 3.3; 13, 8.8 | 33, 31 |
| The same; 11,700, the calmest | −9 ± 3 | 149, 156 | 0.90, 0.47; 7.3, 6.0 | 13.7, 13.2 |
| 10 of three threads, on 16 cores; 4,500 | −22 ± 8 | 309, 340 | 0.42, 0.23; 3.9, 1.6 | 10.6, 8.0 |

So **a round's trip is a quarter to a half shorter, and the servers' CPU is about the same.** The control thread now pays for the answers that it gives. In the two calmest runs a search's p50 fell by 0.4 ms.
With one link losing 15% of its packets (`scripts/bad-network`), 4.4 and 6.3% of searches failed with datagrams, and 4.9 and 8.4% without. But 4 to 6% failed on that host with no fault, so this shows only that nothing broke badly.

## What lost
| Idea | Result |
|---|---|
| A datagram is half the price of a write | So it is between two small programs: 6.6 µs against 12.5. In a server whose caches the walks have emptied, the kernel takes about 12 µs for either. |
| A round leaves early for a baton that has used an eighth of its deadline | The model gives it 3%, on ten and on twenty. Real runs showed no gain: p99 was 13.9 ms against 13.2 in the calmest, and the others had up to a tenth more rounds. None was on a quiet host. It is in the patch. |
| Rounds 5 or 6 ms apart | They save 40 to 60 µs, but add 1 to 1.5 ms to p50 and as much to p99. In the model that loses 3%, or gains 1% if old batons hurry a round. |
| All servers send their rounds at the same instants | It made 40% more rounds, each about a tenth cheaper. |
| One-core drivers poll instead of sleeping | 0.6 ms off p50, for 110 µs more. |
| Choosing which three of a partition's six servers vote | With equal shares of votes, annealing found nothing better than the import's plan. With any shares it took twenty from 5.5 peers to 4.0, but left a quarter of them with all their replicas voting, and others with none. |

## Not built
| Idea | Why not |
|---|---|
| A read replica may be given up only with the consent of the two or three peers that it asks anyway | It would ask half as many. But if it died with them, partitions that have their majority would take no writes. |
| TCP's own acknowledgements or timestamps as answers | TLS does not cover them, and a proxy sends its own. |
| A baton's age shows that a round from just before it came is late enough | That needs a bound on the time since the round, by the very clock that may have stood still. |
| A probe that passes through all five peers | Six packets for ten, but four more hops in series, and nobody knows who was late. |
| Results by datagram | About 7 µs by estimate, and a lost one costs a hedge. |

## What stands in the way
Promise 8 makes a read replica hear from two voters of each partition, and with six votes to a server that takes five peers. A packet costs about 20 µs however it is sent, and fewer rounds cost as much in waiting as they save.
What is left is to gather all servers' readings at one of them for each round, in four packets a server instead of ten. A coordinator could then confirm every holder's leases itself, while the search runs.
That needs another argument for [moved vectors](moved-vectors.md), since a later holder's reading could then be older than the move.

## Leads from an independent review
All three are [mended](bug-5202-5204-probes-by-datagram.md).
- A round's number comes from a clock reading made before `poll_round`. A machine that goes back to a moment between the two repeats the number, so a delayed answer could confirm a later visit.
- An answerer that goes back with its memory can seal one round twice, with two readings and one nonce. A random nonce for each answer would end that.
- After a link is closed or revoked, other threads honour its keys until its driver has run `forget`.
