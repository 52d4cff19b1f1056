# Drivers and workers

**Problem.** Each search thread had its own connections and engine. With a beam of 16, so that the walk was short, three threads took 273 µs a search at 25,000 a second, and one
thread 170. Three times the connections meant smaller packets, more wake-ups and colder caches. But one thread cannot take a burst: its p99 was 13.3 ms, against 8.4.
And a search could queue on one thread while another slept.

Unless a line says otherwise, figures here are single runs of 3 or 4 s: five servers, 1.5M × 96, `--beam 16`, no LTO, on 16 cores of a busy EPYC host, which the generator shares. Each server then has
the rate of one in ten at twice the load. The host drifts by 10% within minutes, so compare only within a table.

## Options
- *The client fills one thread before it uses the next.* Batons follow their sender's thread, so a hot server's first thread would be overrun. Not built.
- *A busy thread passes batons to an idle one.* That evens the queues, but keeps all of the connections. Not built.
- *One thread does only the I/O, and the others only walk.* A lone baton would then wake three threads. Not built.
- **A driver does the I/O, and walks too. It wakes workers only when jobs queue up.** A lightly loaded server then behaves as if it had one thread, and a busy one has one queue.

An engine lends each slice of a walk as a job, which owns its baton. The job also measures the cached records, which used to go through the driver one by one. A lease is checked when the job
runs, inside the gate, as before. The simulator delays jobs, and lets them overtake each other. The pool's wake-ups are checked with `shuttle`, which reports a lost one as a deadlock.

## Its own gain
Servers' CPU a search in µs, and p99 in ms. "With writes" is skewed traffic with 10% inserts and 5% deletes, before those kept to a [beat](beat.md).

| | 25,000 a second | The same, with writes | 320 in flight: a second; µs |
|---|---|---|---|
| Before: three threads, each with an engine | 292; 8.6 | 409; 17.4 | 57,700; 201 |
| Jobs and raw lists in batons, but still three drivers | 286; 8.2 | 409; 19.1 | 59,000; 199 |
| One driver and two workers | 231; 8.9 | 350; 15.9 | 55,600; 183 |
| **One driver and three workers** | 227; 8.9 | 385; 11.9 | 56,300; 184 |

The guess was that encoding and the reads' round trips were large. They gained 2%. A fourth thread shortens the tail under skewed traffic, and otherwise sleeps, so `cluster up` now rounds a server's share of the cores up.

Flat out nothing was gained, because only 12 of the 16 cores were busy: a search spent 2.4 ms waiting for leases and other holders.

## Shorter waits
- **A busy server counts visits towards a round of probes as they arrive,** and asks for all of the collection's leases. The answers then come while a batch is walked. A round waits for 12 visits, not 24.
- **A later visit goes to the front of the pool,** since the slowest searches are those with the most visits.
- **A driver that has workers has the control thread's priority.**
- **Three generator threads share one client,** whose connections have a thread of their own. A busy generator thread naps for 250 µs at a time, and is not woken for answers.

The first, third and last were switched off together, and not timed apart. Both rows have a faster walk and router than the table above, and paced writes. The first row's generator has a connection thread for each of its threads.

| Three threads | 25,000 a second: servers; generator; p50; p99 | With writes: p50; p99 | 320 in flight: a second; servers; generator; wait for leases and holders |
|---|---|---|---|
| Off | 193; 55; 3.0; 6.5 | 3.9; 9.1 | 69,600; 143; 34; 1.6 ms |
| **On** | 188; 41; 2.7; 6.2 | 3.5; 8.7 | 82,200; 131; 23; 0.9 ms |

## What else was tried
| | Result |
|---|---|
| A driver that naps for up to 600 µs, so that packets do not wake it | 4 µs less in the kernel, and 0.3 ms more latency. Wake-ups vanish by themselves as the load nears its limit. Not kept. |
| Waking a worker for every six jobs, not three | 9% less CPU at 25,000 a second, but 10% fewer searches flat out. Not kept. |
| Turns of 150 or 900 µs, not 400 | No gain either way. |
| A client that lingers for 0.5 ms and 8 searches, not 1 ms and 16 | No difference. |
| On ten servers of two threads: rounds of 32 visits, not 12 | 4 µs less in the kernel flat out, 0.5 ms more waiting, and the same rate. |
| On ten servers of two threads: answers younger than 5 ms wait up to 0.8 ms to share a message | Flat out 269 and 240 µs, against 269 and 241. Removed; the commit is "Let a busy stream's quick answers share a message". |
| Pinning each search thread to a core, or time slices of 0.5 ms for workers | No gain. |
| The client sends its near cells | Not built. The router now takes 4.5 µs on the server, and scoring the 16 cells again would keep part of that. The home decides whether a saved vector is found, and cannot be checked more cheaply than it is worked out. |
| A reading of the clock on every message | Not built. By estimate, two messages with a given grantor take 1.7 ms even at 160,000 a second, which is longer than a round. |

## The gate stays
A driver with workers no longer waits at the gate: it leaves its jobs to them, and goes on serving its sockets and answering probes. But walks still wait while entries are applied.

At 38,000 searches a second with writes, which was just past the limit, applying took 12% of a core on each server. The searches and the generator still had 13.0 cores, against 13.9 in an overload with no writes. So
the gate left about 7% of the CPU unused. A gate for each replica would by estimate win half of that back, since a walk reads several replicas, and a slice would no longer see the replicas as they were when their leases were checked.
Walks with no lock at all were not built.

## More threads than cores
Near its limit the host has about two of its 16 cores idle or in idle-priority work, while several search threads wait for one. A worker spends nearly all of its time inside the gate, so that is where it loses its core, and the control thread then waits for it.
So a worker now yields between jobs, after every 1.5 ms of work. These are runs of 2 s at 33,000 skewed searches, 2,000 inserts and 2,000 deletes a second, at default settings, which was past the rated load:

| Threads | Yields | A search's wait at the gate, ms | Searches' p99, ms | Writes' p99, ms |
|---|---|---|---|---|
| 4 | no | 0.7, 1.9, 2.8, 1.8 | 20, 37, 151, 50 | 157, 168, 420, 239 |
| **4** | **yes** | 0.4, 0.9, 0.7, 0.6 | 17, 46, 26, 20 | 135, 125, 132, 127 |
| 3 | no | 0.4, 0.4, 0.5, 1.6 | 24, 19, 16, 44 | 111, 123, 142, 141 |
| 3 | yes | 1.0, 1.7, 1.2, 0.8 | 38, 50, 36, 32 | 114, 117, 119, 113 |

That helps four threads, and may harm three. Three that do not yield were as good here as four that do, and the host was too noisy to choose between them. The run with 151 ms met a stall that held up the generator too.
Two and a half threads for each core were clearly worse than one and a quarter.

## Overload, and the other interfaces
With four threads, 38,000 a second with writes had 36,900 answered in full, and 76,000 had 29,600. The rated load was not bracketed, but is under 38,000. In that overload hand-offs rose from 0.2 to 0.45 a search,
because chance differences between long backlogs sent searches to the wrong server. A backlog now counts by its logarithm, which was not timed by itself.

| Flat out, five servers of four threads | Searches a second | CPU a search, µs |
|---|---|---|
| HTTP: `wrk`, 320 connections, 20,000 repeating queries, a beam of 16 | 41,300 | 237 on the servers |
| Unary gRPC: `h2load`, 320 streams, one repeated query, default settings | 35,100 | 290 on the servers |
| One Python process: `search_many` of 60,000 queries, default settings | 28,200; 27,600 | 30 in Python |

## What it broke
A test of sifting lost a saved vector from a partial reply, once its timing changed. A late hedge had run out of time after one visit, and any finished baton beat what another had found so far. A baton that is cut short now
competes by its work, and one that stays on another server sends its hits after each batch.
