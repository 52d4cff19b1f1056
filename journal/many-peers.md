# What grows with the number of peers

**Problem.** Twenty servers carried [1.50 times](bug-A5-scaling.md) the load of ten. And [200 servers](scaling.md#in-format-7-both-aims-are-missed) idled at 6% of a core each,
and failed most searches. Our guess was that both came from costs for each peer: probes, heartbeats and the beat's packets. **That was right for the 200, and mostly wrong for the twenty.**

Every figure is from servers of one thread on 16 cores of a very busy Zen 5 host, without LTO. The same run varied by up to a tenth from one minute to the next.

## Seven servers against fourteen
Each had a core of its own, and the collection 3M vectors. The paced runs had 1,400 searches a second for each server, with their writes. One run each, of e7a5fe8.

| µs a search | 7 | 14 |
|---|---|---|
| Hand-offs | 0.39 | 0.94 |
| Flat out, all threads | 174 | 251 |
| Paced: the search thread in user mode | 255 | 287 |
| ... of that, estimating gains; seeding candidates; choosing a server | 7; 4; 2 | 15; 11; 4 |
| ... the search thread in the kernel | 83 | 103 |
| ... the control thread in user mode; in the kernel | 73; 23 | 67; 31 |

So flat out **a hand-off costs about 135 µs, and a search without one 120.** No part is large. A baton has hundreds of candidates, and each is weighed, copied, sent,
seeded and weighed again. At 1,700 a second, writing to peers' sockets took 14% of the search thread, reading them 4%, and the leases' own logic 4%.

| Change | Its gain on fourteen, by `perf` |
|---|---|
| A later holder sorts candidates into local and remote without a branch | about 4 µs |
| A review of leases stops at the first answer that is still on its way | about 3 µs |
| A search that is over weighs no server, and a partition's position is guessed from its id | not seen alone |

Together that is about 2% of a search, which whole runs could not tell from noise. **It does not close the gap.**

### Not built
- **Probes that ride on other packets.** A server has a packet for any one peer every 4 ms or so, and a reading needs one each way. A baton's sender could give its reading
  for nothing, but a baton comes for just those partitions that its sender lacks.
- **A probe that goes from grantor to grantor,** or an answer that carries the next probe. By count they save 25 to 40% of the probes' packets. A round that waits 1 ms longer saves 25% too, and leaves it plain who is late.

### Two partitions for each server, not four
This halves the Raft groups, and about halves the peers. Fourteen servers ran alternately with each, after the changes above.

| | Four | Two |
|---|---|---|
| Hand-offs | 0.97 to 0.99 | 0.99 to 1.02 |
| Control thread, µs a search | 131, 119 | 107, 105 |
| All threads | 555, 522 | 542, 519, each with 10 for a stray planner |
| Later, with twice the penalty for pairs in the second column | 535, 555, 572 | 488, 502, 536 |

The last row flatters it, since the first column's graph had by then taken far more writes. So the gain is 3 to 6%. It is used only beyond 40 servers. A cluster that doubles from ten would
keep its number of partitions, and [that number alone](rebalancing.md#cutting-the-partitions-again) says that cells must be cut again. **Keeping the planned number of servers in the metadata would allow it,
and is the next thing to try.** Its hand-offs at 10M were not measured.

## Sixty and two hundred servers
With 600,000 vectors on sixty, a search made 4.7 hand-offs and woke search threads 62 times. That is eleven for each visit, so nearly all were probes and their answers: at such a load
no two visits share a round. Walking was a sixth of those threads' time. An idle control thread woke 300 times a second, for one heartbeat each.

| Change | Why |
|---|---|
| Beyond 50 servers, ticks keep to four slots by the date, and a thread that wakes in a slot's first 4 ms waits for their end | It reads many heartbeats in one turn. A tick is only ever put off, so no time-out shrinks. |
| Reports of usage leave with heartbeats | They were 25 more packets a second. |
| A small collection gets as few as one partition for each server | A server then shares groups with at most six others. The price is that growing to twice the servers may not cut it again. |
| Notaries are reconsidered once a second while all are well, and four other passes over all peers are skipped or rarer | They were a sixth of an idle control thread among 200. |

| An idle server | Wakings of its control thread a second | % of a core, all threads |
|---|---|---|
| 60 servers, before | 302 | 5.7 |
| ... with the first two changes | 140 | 3.7 |
| 200 servers and 1M vectors, with the first three | 183, 188 | 3.4, 3.4 |
| **... and with all four** | 161 to 173 | **2.6, 2.8, 2.8, 3.3** |

Each figure covers 3 s, from 20 s or more after a start. Ten seconds earlier it was over 5%. The 200 were not run before the changes on this host.
The thread that watches memory and the one for vitals take 0.17% each.

Sleeping for 10 ms between idle turns would batch as well, but would add that to each step of a lone write. A slot delays one step in six, by at most 4 ms.

### Two hundred still do not serve on 16 cores
Idling takes over five of the cores. A search makes seven to nine hand-offs, and every one finds a sleeping process with cold caches.

| Searches a second, with writes; deadline | Cores busy | Full replies | p50, ms |
|---|---|---|---|
| 50; 250 ms | 9.6 | all but one | 17 |
| 200; 50 ms, two runs | 10.7 in the second | 53%, 90% | 45, 13 |
| 500; 250 ms | 14.0, which is all that they could get | 66% | 140 |

At 100 a second, walks were 13% of the search threads' time and shadow searches' sifting 5%. The rest was sockets, waking and the engine, with no peak.
No run lasted over 8 s, so each included first connections between servers, and every server's first shadow search.

**A guess that did not pay.** A shadow search that runs out of time is charged little, so the next may come at once. A build that spread the first ones over 32 s, and paused that long after
a failed one, served no better in its one trial. It was not kept. An idle host of 32 cores was not tried again.
