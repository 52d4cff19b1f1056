# The tail under faults, pauses and overload

**Problem.** Nothing had been measured through a fault since the search was rewritten. And in [the first hold at 100M](first-hold-at-100m.md), half of the slow
searches came in bursts that began with a pause of some of the host's cores.

## What was wrong, and what was not
`scripts/outage --rated 40244 --traffic skewed`, one run each: 10M on ten servers with files of their own, on an idle 32-core EPYC. Both builds held that rate for 15 s.
"After" has all that follows, but for the probes' patience and the second rule for links.

| p99 in ms for each 10 s | Load | Before (14884cc0) | After |
|---|---|---|---|
| Killed; back again | 80% | 9.8; 9.7 | 9.4; 9.9 |
| Frozen | 80% | 9.9 | 9.2 |
| A server pauses for 20 ms, five times a second | 80% | **16.9** | 11.1 |
| Rebuilt | 60% | 8.0, 7.5, 7.5 | 7.9, 7.5, 7.5 |
| ... which took | | 5.4 s | 6.5 s |
| Overload: the share of the rated load that is answered in full | 200% | 96% | 87% |
| Ten more servers join on the same cores: failed in each 10 s, % | 60% | **0.01, 16, 6, 0.04, 12, 20, 16, 3** | **0.00, 0.09, 0.1, 4, 6, 1, 22, 20** |

So a dead server was no problem: it spoils some 20 ms of a tenth of the searches, once. A pause costs as much, and comes many times a second.

## Stalls
A client kept sending to a paused server until searches were overdue there, at 20 ms. The backlog that it steers by comes with answers, so a server that had stopped looked idle.

| Option | |
|---|---|
| Hedge every search sooner | Near the rated load several percent take 8 ms, so it adds work when there is none to spare. Not built. |
| Eject sooner | An ejection lasts 25 ms and doubles, so frequent pauses would take servers out for good. Not built. |
| **Notice silence** | A busy client hears from each server every millisecond or two. |

A server that has had three searches and is silent for three times the usual wait, and at least 4 ms, is avoided until its next message. Its searches are hedged at 6, 9 or 14 ms.
The silence is timed by a clock that runs only while other messages arrive. Otherwise the first answer after a pause of the whole host would have every other search hedged.

With five servers and 1.5M on 16 cores of a busy host, at 24,000 a second, the same pauses gave a p99 of 22.3 and 21.6 ms before, and 10.7 and 13.9 after. Batons still go to a stalled server,
and are most of what is left. A pause of the client's own core is not helped, and neither are the other clients.

## A coordinator ejected itself
This was found in [A1](bug-A1-partial-faults.md#two-causes-traced). Three searches in a row that were late on their own coordinator made it avoid itself for 275 ms, since it never hears from itself.
Every search then took one more hand-off. Its gain on real servers was not measured apart.

## Doubling
The [upkeep budget](upkeep-budget.md) followed only the search threads' load. Since linking moved to threads of its own, hardly any upkeep shows there. And twenty servers on one host each look a quarter busy
while the host is full. It now also follows the *strain*: the control thread's share of a core, the link threads, and how long search threads wait for a core. That wait was 0.2 of their
running time at 60 to 80% of the rated load, 0.9 in overload, and 1.4 while doubling. Upkeep yields above 0.3.

| Five servers become ten on 16 cores of a busy host, at 18,000 a second | p99 for each 10 s | Failed | Replicas moved in |
|---|---|---|---|
| Before, 2M | 18.6, 15.6 | 20 | 14 s |
| After, 1.5M | 14.5, 12.9, 15.1, 12.9, 12.8 | none | 22 s |

**At 10M it still fails,** as the first table shows, with copies at about their floor. It gets worse as more replicas arrive: searches made 1.1 hand-offs in place of 0.44, and each server has its own
rounds of probes and its own turns. Twenty servers of three threads cannot do on 32 cores what ten do. A cluster that really doubles gets twice the cores.

The price is that a busy cluster rebalances at the floors: 16 MiB/s into each server, and 40 reassignments a second from each. The hand-over of directories is still not paced.

## A full link
Copies also yield when heartbeats to most neighbours take 4 ms more than their best, as LEDBAT does. Three servers with 600,000 vectors shared one link of 1 Gbit/s, at 3,000 searches a second,
while one was rebuilt. These are the p99 of those 10 s, in ms, on a busy host.

| No rule | At 6 ms, while a copy waits for the budget | At 4 ms, while anything is copied |
|---|---|---|
| 28.4, 21.0 | 16.6, 24.8, 17.5, 19.0 | 14.9, 16.0 |

The first rule hardly acted, since a copy that fills its link never waits for the budget. The second takes about 1.5 s to slow it, which is half of so short a copy.

## Cold caches
A replica of which over a quarter waits to be preloaded is left out of routing, if two others are warm. With only one warm, as after a restart of all, that one would get three servers' searches.
**No gain was shown.** At 10M the old build kept its p99 after a restart too. It is meant for 100M, where filling takes over a minute, and was not measured there.

## Wrong guesses
- **That hedges feed a burst.** On a saturated host, a server sent under 40 second batons in 13 s.
- **That probes do.** One that took over 3 ms had all grantors asked, so we expected several times the packets when every server is behind. It was 4.5 for each round in place of 4.0, among ten servers.
  The patience now follows the usual trip, up to 10 ms, which brought that back to 4.0. It should matter more between machines.

## Overload
Refusing is already cheap: search threads spent about 465 µs for each full reply at twice the rated load, and 410 to 450 at 80% of it. What costs is a generator that has no core.
The run with 87% had 20,000 replies that it read too late, and the other 400. Each search then looked for a stall seven times, and now does three.

| Tried or considered | |
|---|---|
| Shedding in the client, by the share that servers refuse | Not built. By those figures it saves under a tenth. Servers shed writes by the share of searches that they refuse, so they would take more writes. And a few hot servers would get every region's searches dropped, unless each search were routed first, which is much of the client's cost. |
| A quarter of the queue in a lasting overload (the commit "Cut the queue shorter in a lasting overload") | 12,100 and 16,700 full replies a second, against 21,100 and 8,400. The busy host's noise hid any gain, and the servers used less CPU. |
| A generator that sends a late search with what is left of its deadline | 7,600 and 17,300, against 7,900 and 14,000. Not kept. |

## The last measurement
[runs-after-d7f54cc.md](runs-after-d7f54cc.md#faults-and-overload) has the faults at e7a5fe83. The same runs alternated with d7f54cc, on an idle 32-core EPYC, with 10M of seed 270372 and no shared files.
Each cluster was loaded once, so later runs had the earlier ones' writes, and e7a5fe83's also their faults.

| | d7f54cc | e7a5fe83 |
|---|---|---|
| Rated load, skewed, held for 60 s | 11,582; 10,138; 11,582 | none within 270 s, from 42,000; 38,514; 37,404 |
| ... p99, ms | 12.9; 12.2; 13.6 | 10.6; 12.4 |
| ... a write's p99, ms | 66; 59; 78 | 68; 76 |
| ... failed searches | none | 144; 173 |
| Holds that failed first, and their p99 | 11,924 (16.7) and 11,088 (15.7), in run 2 | not recorded in run 1; 40,220 (26.4) in run 3 |
| Flat out, 640 in flight | 29,454; 29,542; 28,678 | 87,253; 77,447; 86,813 |
| ... recall | 0.978; 0.975; 0.974 | 0.976; 0.981; 0.981 |
| ... servers' µs a search | 893; 891; 923 | 299; 344; 306 |
| ... steps | 92; 92; 92 | 117; 149; 151 |

Three things were not traced. Steps rose by a quarter after the first run's writes. About 0.005% of searches failed in every window, with or without a fault, where under 0.0005% had in the first table.
And the last 10 s of doubling failed two searches in three. A generation that proceeds at its floor could explain the first two. Doubling onto new cores (`--new-cores`) was not measured at this size.
