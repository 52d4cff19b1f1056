# Hot regions

**Problem.** Placement keeps adjacent partitions together, so a popular region lands on a handful of servers. On 40
servers, the one that is best for 40% of searches aimed at one region can be asked for five to seven times the mean work.
Searches did allow for each server's load, but nobody had measured what that achieved.

## A model first
Forty saturated servers do not fit on one host, so the choices were made in a throwaway queueing model. It took the real
plan for 10M stand-in vectors on 40 servers, and real queries' nearest cells. Each server was two queues, a message took
0.3 ms, and a search about 0.3 ms of work. Hand-offs were drawn from the cells' shares, and came to about one a search.
The figures are the rates, in thousands a second, at which 99% took under 15 ms, to within 4%. Only their ratios mean anything.

| A replica is chosen by | Even | Skewed | 40% at one region, for three regions |
|---|---|---|---|
| Gain alone | 220 | 49 | 56, 39, 34 |
| Gain and load, as before | **179** | 60 | 73, 73, 45 |
| Gain and backlog, known to clients only | 244 | 131 | 100, 87, 78 |
| Gain and backlog, known to clients and holders | 244 | 192 | 131, 136, 87 |
| **Gain, backlog at two thirds of that weight, and a little load** | 252 | 185 | 131, 141, 90 |
| ... and up to three **read replicas** for each server | | | 235, 235, 244, with 17, 22 and 31 read replicas |

The surprise was the second row. Load was averaged over 0.4 s and sent by heartbeat, so by the time that a server looked
busy everyone left it at once, for its neighbour. With even traffic that was worse than ignoring load. A **backlog**, the
number of searches that a thread has in hand, is true when it is sent, and can ride on messages that go anyway: every baton,
and every batch of answers. It needs no averaging over threads or sharing between them, which gained nothing in the model.
It only has to fade, since a server that is avoided sends no news. Anything from 20 to 100 ms did equally well.

## Read replicas
No choice helps once all three replicas are saturated. Then the partition gets read replicas, which follow its log and hold
[leases](read-leases.md), but have no vote.

| Question | Choice | Why not otherwise |
|---|---|---|
| More voters, or read replicas? | Read replicas | Voters would raise the majority, and change what a failure may cost, whenever traffic moved. |
| Move the hot replicas instead? | No | Three servers cannot do a third of 40 servers' work, whichever they are. |
| When? | When its servers average over 60% load and 1.25 times the mean, and it is a good part of why | A read replica takes memory from its server's cache, and every write then waits for it too. |
| How soon? | After 20 s of that, and 1 s more for each 3 MB of its RAM | Heat that moves on before a copy is done only adds the copy to the load. By arithmetic, at 100M on 40 servers that is about 45 s. |
| Where? | On the idlest server with memory to spare | Preferring servers that already read adjacent partitions saved 3% of hand-offs at best in the model, and no throughput. |
| Until when? | Five minutes of cold, or at once if its server is full or drained, or ten seconds dead | |

Only clients' searches count as heat. At first linking did too, and a bulk load drew read replicas that only added to its work.

## On real processes
2M stand-in vectors (seed 4107) on 40 servers of one thread, in one 8-core virtual machine, each server held to 1.5 ms of
CPU in every 10 so that it can saturate alone. That throttle adds waits, hence the loose bounds. There were no writes,
everything was cached, and each figure is from one run of
`trellis bench rated --p99-ms 150 --deadline-ms 500 --insert-share 0 --delete-share 0 --probe-seconds 4 --seconds 30 --traffic T`.
The first two rows had read replicas switched off. In the last they were added after 3 s at 40% load.

| Searches a second | Even | Skewed | 40% at one region |
|---|---|---|---|
| By load, as before | 3,206 | 2,312 (0.72 of even) | 1,488 (0.46) |
| By backlog | 3,508 | 3,083 (0.88) | 2,005 (0.57) |
| By backlog, with read replicas | not run | 2,720 (0.78), with 118 read replicas | **2,976** (0.85), with 20 read replicas |

With even traffic the busiest server did 1.18 times the mean expansions, where it had done 1.29. Under the hot spot it did
3.16, 2.97 and 1.74 times. These ratios flatter the skewed cases, because a good part of each server's small allowance
goes on heartbeats and waking up, and a hot server wakes less often for each search. A hold of 30 s also ends about when
the skewed heat first moves.

Read replicas made the skewed case *worse*. These partitions were tiny, so every region that the heat touched got some, and they
stayed. That is why it now takes 20 s at 60%. The runs were not repeated with that. `trellis check` was clean afterwards.

## Tried, and not kept
A client could choose among a server's threads too. Sending each search to whichever of two owed fewer answers turned fewer
away in three of six pairs of overloaded runs, and more in the other three (500,000 vectors, three servers of three threads).

## Limits
- A sudden hot spot overloads its servers until the read replicas serve, which for large partitions is a minute or more. Heat
  that moves faster than that is met by the choice of replica alone.
- In the ssd profile at 100M, by arithmetic, a server has room for two read replicas, and they take most of its cache.
- A read replica that dies holds up its partition's writes for one lease, as a voter does.
- A new leader of the metadata forgets how long partitions have been hot or cold.
