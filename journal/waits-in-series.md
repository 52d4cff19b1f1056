# What a search waits for

**Problem.** A search takes 0.3 ms of CPU, yet [half an hour at 100M](first-hold-at-100m.md#half-an-hour-at-e7a5fe8) had a p99 of 20 ms with half of the cores idle.

## The bad minutes were the host's
Each minute's p99 followed the time for which the machine's cores were paused, and all parts of a search grew together.

| Paused core-ms in the minute | 506 | 1,054 | 4,054 | 8,312 | 27,354 |
|---|---|---|---|---|---|
| p99, ms | 4.5 | 8.6 | 14.8 | 20.7 | 32.9 |
| Mean wait for leases and later holders, µs | 778 | 1,338 | 1,817 | 2,154 | 3,218 |
| ... in queues | 215 | 593 | 963 | 1,266 | 2,182 |
| ... at the gate | 14 | 85 | 187 | 365 | 1,050 |

Bursts that began with work behind the gate had 4% of the slow searches, and those in which the gate waited for a walk 5%.

## Method
A throwaway build changed its settings every half second of one run of the skewed main job, in shuffled order. A figure is the geometric mean of five to eight windows' p99. The *idle host* is a 32-core EPYC with ten servers and 10M.
The *busy host* is 16 cores that builds used at idle priority, with five servers and 3M. A window inherits the last one's backlog, so near saturation differences under 2 ms mean nothing.

On the idle host the old settings gave 9.0 ms at 38,000 a second. With every setting, p99 was over 25 ms at 50,000, where the threads below took 26 cores. **So on a quiet host the limit is nearly that of the CPU.**
At 46,000 a search took 203 µs of drivers, 163 of workers, 73 of control threads, 31 of linking and 46 of the generator.

## What was kept
| Change | Where | p99 without; with, ms | Other effects |
|---|---|---|---|
| A server's search, link and control threads keep to five neighbouring cores | idle, 46,000 | 14.4; 11.0 | 516 µs a search became 492, and the wait at the gate 649 µs became 296. Three cores gave 12.3 ms and 482 µs. |
| A worker yields after every job, not every 1.5 ms | idle, 46,000 | 13.5; 12.1 | The wait at the gate fell from 762 to 533 µs, and a write's p99 from 82 to 70 ms. |
| An idle driver polls for 300 µs | idle, 38,000 | 9.0; 8.3 | No more CPU. At 46,000 it gained nothing, since drivers are seldom idle. |
| | busy, 31,000 | 9.1; 7.0 | No more CPU. |
| | idle, 12,000 | 6.1; 4.9 | **A quarter more CPU.** So polling begins only at a load of 0.2, and lasts 500 µs at most. |
| A long search's later slices go to the front of the pool | busy, 27,000, 50 windows | 12.2; 11.0 | On the idle host it was no better: 9.0 and 9.5 at 38,000, and 11.9 and 14.4 at 46,000. See the failures below. |

`cluster up` chooses the cores, unless it is given `--threads` or a server would have under three. A server alone on its machine has nothing to gain. What fixed cores cost beside another program of normal priority was not measured.

**Together,** against 3c7fecbd, alternately on the idle host, with seed 3703. No answer was wrong, and recall was not sampled.

| `trellis bench run` | Before | After |
|---|---|---|
| 38,000 a second, skewed, 8 s: p99, ms | 8.8, 8.1, 10.0 | 7.5, 6.9, 8.4 |
| 46,000 a second, skewed, 10 s: p99, ms | 11.2, 24.6, 19.4 | **9.8, 11.4, 10.1** |
| ... mean wait at the gate, µs | 263, 1,295, 843 | 169, 248, 194 |
| ... servers' µs a search | 446, 512, 495 | 434, 456, 441 |
| ... a write's p99, ms | 68, 94, 91 | 61, 64, 62 |
| ... failed, of 460,000 | 6, 21, 14 | 4, 5, 2 |
| 640 in flight, no writes, 3 s: a second | 86,900, 89,700, 84,300 | 89,200, 89,800, 79,500 |

## A gate for each replica lost
A server closes its gate about five times in a beat. At 38,000 a closing waited 217 µs for walks, and then lasted 191 µs. So we built a gate for each replica, which a walk entered as it first reached that replica.
Linking kept the server's gate. That design and the sweep of settings are at 4850bbdb.

| p99 of a search; of a write, ms | One gate | One for each replica |
|---|---|---|
| Idle host, 38,000 | 9.0; 61 | 9.3; 71 |
| Idle host, 46,000 | 14.4; 78 | 17.0; 93 |
| Busy host, 30,000 | 12.5; 78 | 12.8; 96 |

On the busy host the control thread then waited 1,213 times a second for 137 µs, in place of 410 times for 256 µs. A walk that waits at one replica holds the others that it has read, and the control thread wants those next.
It was not made safe for a change of frame, and is not in the history. Walks that take no lock at all were not built: at 46,000 the gate is now 0.2 ms of a median of 4.5.

## What else failed
On the idle host:

| | Result |
|---|---|
| Three search threads, or two, in place of four | The same p99 at 38,000 and 46,000. |
| A driver that does not walk while a worker is awake | A sixth more CPU, and overload at 46,000. It had looked good on the busy host. |
| Turns of 150 µs, or rounds of probes for four visits | 0.4 ms less waiting for leases at 38,000, and worse at 46,000. |
| Servers take their control turns at different times | No gain. |
| A client that never lingers | 0.5 ms off the median, and nothing off p99. |
| Short time slices for the generator; one linking job at a time; `SCHED_BATCH` for workers | No gain. |
| Workers that spin before they sleep, or at the gate (busy host only) | More CPU, and no gain beside a polling driver. |

## One search in 20,000 fails
Each of the four partial replies that we caught had taken 1,170 to 1,330 steps, and had then [fallen back](fallback-tail.md) on scanning 375,000 to 733,000 codes, of 3M, until its time ran out.
Such a search has many slices, and each waited out the pool's whole queue. With slices going first, and a deadline of 35 ms, 31 in a million were partial on the busy host, against 486. One stall may account for much of that difference.
On the idle host, with all four changes, failures fell from 24 to 9 in a million. The long scans themselves are the cause, and these changes leave them.

## Wrong guesses
- That the gate sets the tail. It magnifies the loss of a core, since every thread of a server then waits for one. It helped more to make that loss rarer.
- That idle cores at 100M meant idle time to win on any host. A quiet host has little.
