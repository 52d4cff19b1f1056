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

## What the simulator showed
Its random runs draw all three beats. That gave the feed of versioned writes an order that [it had never had](bug-760-delete-between-a-change-and-a-merge.md).
The scripted runs draw them too. At first the one in which a server is a few milliseconds away then failed 21 of 20,009 searches, where it allows 20. With any one beat of 12.5, 16, 25 or 50 ms it failed 6, 10, 13 and 10.
For a while those runs were left on their old beat, which was wrong. One random run also had an overwrite pass its deadline of 830 ms. Since an overwrite's later steps keep the short beat, the first fails 12 of 20,210, all at their deadline of 54 ms.
A shorter time as provisional would explain that, but these counts are too small to show it, and the test has little margin. Those failures were not traced.
