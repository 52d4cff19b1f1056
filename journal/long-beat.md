# A beat that lengthens under load

**Problem.** Writes took a quarter of the main job's CPU, over twice what [their own work](write-roofline.md) explains.

**Method.** Ten real servers held 3M `f16` vectors, on 12 cores of a Zen 5 whose other cores were busy with builds, without link-time optimisation. Each figure is one window of 4 s, of threads' CPU time and of counters that were put in for the purpose.
One build varies by 10% there.

## What is fixed, and what is for each write
At 778dea0f, with half as many deletes as inserts and next to no searches. In cores, over all servers:

| Inserts a second | Control | Log | Linking |
|--:|--:|--:|--:|
| 0 | 0.27 | 0 | 0 |
| 500 | 1.36 | 0.36 | 0.16 |
| 3,000, as in the main job | 2.26 | 0.42 | 0.71 |

So 1.5 cores are there at any rate, and an insert with its half of a delete adds about 600 µs. A turn's packets and a sync were already shared among partitions. But at 63 writes a beat, nearly each of the 40 partitions has an entry in every beat,
and each of a beat's eight turns has a packet for half of the peers. Only fewer beats can make that less.

## Options
| Design | Verdict |
|---|---|
| A longer beat with longer turns, [as tried before](cold-control-thread.md#other-beats) | It saves no more than the next, and writes take longer. |
| **A longer beat whose turns stay short** | Built. An entry settles in the first 12 ms, and the rest is quiet. |
| New writes on a long beat, and their later steps on the short one | Not built. By counting, it has three rounds of entries in 56 ms where a beat of 28 has two, as many packets, and the same latency. |
| One entry for an insert, with no intent | Not built. The intent is what keeps an id's writes in order under any leaders. Edges already ride in entries that writes need anyway. |

The beat is 12.5, 25 or 50 ms. Each divides the next and the tick, so servers that differ still share most of their beats, and heartbeats leave with one. It doubles at mean loads of 0.15 and 0.3, but not if a server would then see over 25 writes
a beat for each search thread, up to four. So a loader that sends much keeps the short beat, and a server with one core gets no long bursts.

| For one server, each second | 12.5 ms | 25 ms | 50 ms |
|---|--:|--:|--:|
| Entries proposed | 356 | 172 | 82 |
| Syncs | 197 | 107 | 35 |
| Packets | 2,370 | 1,880 | 1,200 |
| Closings of the gate | 382 | 231 | 110 to 150 |
| Control, log and linking, in cores over all servers | 2.9 | 2.5 | 1.8 to 2.2 |
| A write's p50, and p99, in ms | 47, 91 | 77, 182 | 122, 182 |

Entries fall by more than the beat grows, because a step seldom misses a long beat and needs one of its own.

**The price** is that a client which waits for each reply gets a third as many, while searches keep the cluster busy. An overwrite that moves its vector takes six entries in a row, which would be 350 ms.
So the steps after a write's first two keep the short beat. A stream of such overwrites therefore saves little.

## On a quiet host
Ten servers held 10M on 32 cores of an EPYC without AVX-512, in a release build with switches. They took 31,865 skewed searches a second with the usual writes, which was 60% of what they answered flat out without writes.
The settings took turns, in three rounds of 5 s each. The first row stands for the old beat of 14 ms, but already has the other savings.

| Beat, and gate | p99, ms | Failed | Control, log and linking, cores | A search's wait at the gate, µs | A write's p50, p99 |
|---|---|---|---|---|---|
| 12.5 ms | 30.8, 50.0, 33.1 | 251, 1,851, 262 | 3.7, 3.9, 3.9 | 367, 1,048, 561 | 41, 63 |
| 25 ms | 18.2, 19.5, 12.8 | 2, 7, 2 | 3.0, 3.0, 3.2 | 191, 157, 173 | 63, 89 |
| 50 ms | 17.9, 15.3, 23.1 | 3, 3, 31 | 2.5, 2.6, 2.7 | 185, 144, 291 | 110, 165 |
| **50 ms; linking yields after each visit, and the gate's patience grows by a half, not fourfold** | 12.4, 11.1, 13.6 | 1, 1, 1 | 2.6, 2.6, 2.9 | 150, 123, 236 | 109, 165 |
| 50 ms; linking yields, and the gate closes in gaps | 12.1, 18.1, 13.2 | 4, 2, 3 | 2.6, 2.6, 2.8 | 95, 119, 133 | 111, 166 |
| ... with that patience, and closed for 0.5 ms at a time | 11.9, 15.0, 13.3 | 2, 0, 2 | 2.7, 2.7, 2.8 | 80, 87, 108 | 114, 168 |
| 25 ms; linking yields, and the gate closes in gaps | 38.5, 19.9, 16.6 | 438, 5, 3 | 3.2, 3.1, 3.1 | 203, 127, 99 | 63, 89 |
| No writes | 11.8, 10.4, 10.8 | 1, 2, 0 | 0.2, 0.1, 0.4 | 0 | |

So writes take 85 µs for each search where they took 120, and add 1.4 ms to p99 where they tripled it. The yield and the patience were not timed apart, and the rated load was not sought.

**Closing in gaps** ([the patch](long-beat-gate-in-gaps.patch)) waits up to 1 ms, with the gate open, for a moment at which no walk runs. It shortens the mean wait, but showed no gain in p99, and it slows the control thread. It was not kept.

**Walks still do not run beside changes.** At 50 ms a server's gate closes 75 times a second, not 300, and is closed for 3.5% of the time. A lock for each partition would stop only the walks that need it.
But a slice could then see its replicas at different moments, which the simulator cannot check, for at most the 1.4 ms that are left.

**25,000 inserts a second** then ran for five minutes on that cluster, with the gate that closes in gaps. All 7,499,300 were saved, with a p50 of 51 ms and a p99 of 159. Unanswered writes were 1,280 early and 1,230 late, and unlinked vectors 1,019 and 1,002.
The servers took 16.8 cores: 6.5 for control and 7.7 for linking. No cell was split, so that case is still open.

**Ten times the writes** beside 22,300 searches a second still failed 7% of the searches in 10 s, with 54% of the writes refused. Flood and searches began in the same instant, so no [limit that follows](bug-517-writes-crowd-searches-out.md) was in place yet.
A flood that meets running searches was not timed.

## What stands in the way
An insert with its half of a delete now takes about 780 µs on that host, against an estimated floor of 330. Linking is 315 of them, and mostly waits for memory: it reads some 5,000 rows, and the radii and anchors of 450 more vertices.
Of the control thread's 450, about a quarter applies entries on three replicas, and a sixth is sockets and sleeping. No other function has 3%. Encoding edges as runs of bytes could save about 15 µs, and was not built. Nor was cheaper applying on read replicas,
which must stay identical to the voters. Beyond this, only fewer steps or fewer edges back would help, and those [cost searches more than they save](write-roofline.md#less-linking-costs-more-than-it-saves).

## What the simulator showed
Its random runs draw all three beats. That gave the feed of versioned writes an order that [it had never had](bug-760-delete-between-a-change-and-a-merge.md).
The scripted runs draw them too. At first the one in which a server is a few milliseconds away then failed 21 of 20,009 searches, where it allows 20. With any one beat of 12.5, 16, 25 or 50 ms it failed 6, 10, 13 and 10.
For a while those runs were left on their old beat, which was wrong. One random run also had an overwrite pass its deadline of 830 ms. Since an overwrite's later steps keep the short beat, the first fails 12 of 20,210, all at their deadline of 54 ms.
A shorter time as provisional would explain that, but these counts are too small to show it, and the test has little margin. Those failures were not traced.
The real beats also showed [an older wrong answer](bug-761-a-read-cut-short-was-taken-for-proof.md).
`distant_servers` failed once with them (a search waited 18.1 ms, where 12 are allowed). It passed after a rebase, which is no fix.

**That wait is a hedge's late start.** With 120 seeds in place of the test's four, searches waited up to 21.6 ms. The ten that were printed last were all among their coordinators' first 35. Until a coordinator has learnt how long searches take, it hedges
too soon, and a hedge that wins shows only its own route. The test allows 6 ms for that in the first 20 searches, but the delay grows beyond 6 ms, and for longer. With hedges put off to 150 ms and no allowance at all, the longest wait in those 120 seeds was 10.5 ms.
So probes do cost one round trip, and the test's accounting is at fault. A shift of its traces later failed it again, on a coordinator's 23rd search. It now runs with no hedges and no allowance, on eight seeds.
That is stricter, since a hedge could also hide a slow baton. In 100 seeds the longest wait was 10.4 ms.
