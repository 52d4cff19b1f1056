# The audit's missed targets now fail it, and its weakened checks are back

**Problem.** A review found that CI's audit printed missed targets and passed, and that checks had been weakened after they failed. But CI's host is shared, so `-timely` would fail by chance.

## What each missed target was
Runs were of 2ba943db unless stated, on 32 cores at a load of 40 to 150.

| Printed as missed | Cause | Evidence |
|---|---|---|
| Late replies; partial outside grace | The host, and the audit's proxy | Up to 26% were late at a load of 130. At real-time priority none was, but nine searches failed, all in a run's first 0.4 s: the proxy held each new connection while it read `/proc/net/tcp`, for 50 ms. With that mended, 0 of 9,795 were late, and 0 of 853 failed outside grace, which is too few to show 0.1%. |
| "Refused without naming such a partition" | The product (606) | With two of four servers dead, 91 of 342 writes were refused by partitions that had both other servers. With two of five, none of 367. We had guessed that the checker was wrong. |
| Writes resume 2.2 s after a repair | The checker | A write stalled within grace, and the next fault, 1.2 s after the repair, stalled it further. All was laid to the first. With 3 s between faults, 18 repairs took at most 0.81 s. |
| Far searches partial | The product (218), and worse than printed | The checker also counted a collection that had lost nothing: 36% seemed full under `dot`, where 0 of 272 were. Under l2, 19 to 39% are full with two of four or five servers dead. From outside we cannot tell how many of the rest would have gone to a lost partition. |

## Options
- **A binomial test on calls.** Rejected: one stall fails dozens at once, so they are not independent.
- **Every target for time as an expected failure.** Rejected: none could ever fail.
- **Chosen:** count seconds with a failure, and only where the host was quiet. It costs power: on that host most seconds were busy.

At first the watch on the host ended before the read-back, whose searches so counted as quiet, and seemed to prove the host guilty.

Expected failures are not strict, since faults and timing are random. Their patterns must be narrow. The first for 606 took any wedge of three servers that named a witness, and hid bug 601's on 54b9b63d.

## Restored
| Check | Result |
|---|---|
| `standing` and `not-all-return` on three servers | One of four, and one of one, wedged (606) |
| `no-metadata` on seven; any three that stop creates, now `no-creates` | 8 to 17 partitions with two live replicas saved nothing. On nine, with seed 19, 7 to 12 did, for two triples of three (607). With [its fix](bug-607-dead-notaries.md) all six outages pass, so no failure is expected. |
| Service within 10 s | Held. The slowest is a rolling restart under stale names, at 7.0 to 7.3 s. |
| Far searches under `dot` | 218. The audit had also called any full reply a breach there, which would fail a fix. It now does so if a true neighbour is in a lost partition. |
| The main job's 50 ms in untimed parts | Every other minute. Not run. |

## The new checks, against 54b9b63d
| Check | What it found there |
|---|---|
| `-races` | Writes by filter destroyed saved upserts 10 times in 20 s (303). Two appends each undid 210 saved writes (304). |
| `stale-names` | No service, and no recovery (601) |
| `reused-addresses` | Nothing. With one server emptied, which CI does not deal, that one was ready and found nothing for two minutes (604). |
| `restart-in-drain` | A server was unready for two minutes (602, 603). With 2,000 rows it was for 65 s, so CI uses 10,000. |
| `-balancer`, with `-timely` | No server was ready for 24 s, twice (603) |
| `erasure` | A deleted vector, or its rotation, in three files (704) |
