# One judgement of a server's fitness

**Problem.** Each part decided by itself whether a server was there. Groups withheld leases from one with slow trips, but only its neighbours knew that, and it did not know itself.
A second rule, in another crate, moved leaderships off one that was short of CPU, and left it its leases ([1501](bug-1501-a-server-short-of-cpu.md)). The planner, scans and clients had neither.
A leadership went back to a slow server as soon as it had a lease again.

## Who judges
| Option | Verdict |
|---|---|
| Every server judges every other | They disagree. One voter's grant keeps a lease, so the most forgiving decides, and one that has restarted forgives all. Servers that share no group see too few trips. |
| The metadata's leader | It needs a majority and a log entry for each change, and may be the slow one. |
| **Each server judges itself, and announces it** | Built, in `consensus/src/pace.rs`. All agree, and the record is kept in one place. |

Only the last was built. A server is *starved* by its own measure, and *lagging* if most of its peers say so in their heartbeats. Their word comes from the rule that groups already used, with the
cluster in place of the group (`peers/slowness.rs`). Groups still apply that rule directly as well, since a verdict may have to cross the slow link twice, and the grace period has no time for that.

`node/src/member/fitness.rs` adds what needs no comparison: down, stopping, full or hung. Leaderships, linking, batons, probes, leases on summaries, clients' routes and `status` all go by it.
A server that is only some milliseconds farther away stays a matter of each sender's own, since that depends on where one stands. So do the clients' and coordinators' detectors, which act within a search.

## Forgiving
There are two waits from the last sign, because they cost differently.

| | First | Longest | Doubles on a relapse within | After |
|---|---|---|---|---|
| To lead | 5 s | 320 s | 320 s | Any slowness |
| To serve | 4 s | 24 s | 10 s | A shortage of CPU |

One long wait for both would take several servers out of a cluster for minutes, after short bursts of steal. One short wait would keep retrying a server under a quota, which looks well whenever it is spared.
A server is ready again after the first 4 s, if it is up to date. A leader that is itself recovering returns leaderships as usual, so trouble that has touched all servers leaves no lasting imbalance.

## The measure of withheld time
A false alarm now costs leases, so three sources of them were removed. All three were found by reading, and only the last has a test on a cluster.

- A late wake-up counted even if the server's own threads had the cores, so a hot server looked starved. A wait for a core now counts only as far as the whole process leaves its cores unused.
- An idle server on a crowded host waits far longer than it runs. It now counts as running for a fifth of a core.
- A server that had just started reported nothing withheld, and so was a yardstick for all on its host. It now reports nothing for 3 s.

The measure takes 30 samples a second and averages over one, where it took 10 and averaged over two.

**Cost.** Three or four bytes in each heartbeat, and 20 more wake-ups a second. A slow server's share of the searches goes to the others, as a dead one's does. Before format 10 is finalized there are no verdicts, and groups go by trips and disks alone.

**Tests.** `node/tests/scenarios/starvation.rs`. The simulator has the fault `ShortOfCpu` in a third of its seeds. It delays events and models the measure, but does not limit how much work a slice can do.
