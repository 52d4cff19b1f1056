# One hedger, one failure detector and one shedder

**Problem.** The same three jobs had each been solved twice, with different rules.

| Job | One solution | The other |
|---|---|---|
| Hedging | The client: 5% of searches, none while most servers are late | The coordinator: 2% and 40 a second, two at once while it is behind |
| Avoiding a late server | The client: one silence or eight strikes, a doubling penalty, probes | The coordinator: three strikes, 250 ms |
| Shedding | Searches: after 100 ms of waits over 3 ms, and then for a second | Writes: after two seconds of shed searches, counted apart |

What one side had learnt the other lacked. Only the client noticed that it had been paused itself, and only the coordinator
declined to blame a server for a single late answer. Also, short pauses of the machine failed searches that had time left.

## What there is now
All three are state machines that are told the time. The first two are in `routing`, and serve clients and coordinators alike.

**The failure detector** (`detector.rs`) gives an overdue request one of three diagnoses, and the **hedger** (`hedge.rs`) acts on it.

| Diagnosis | When | Hedge | Counts towards ejection |
|---|---|---|---|
| Silent | The server has sent nothing since, and most others are on time or one has just answered | Free | Yes |
| Slow | It has, and most others are on time | One request in twenty, and a burst | Yes |
| Congested | Most servers are late, or the caller is | The same, with a burst of two | No |

Three in a row eject a server, and so does a broken connection. An ejection lasts 25 ms, doubles with each relapse, and goes on
until the server is heard from. The detector also keeps each server's backlog, which came with the same messages and was stored twice.

The two callers still differ in three things, each for a reason:

- **When a request is overdue.** A coordinator waits for 6 ms or more, by its recent searches ([second-baton.md](second-baton.md)).
  A client waits for 40% of the deadline, so that it does not repeat a search that its coordinator is already rescuing.
- **The burst,** since a client speaks for all servers and a coordinator for one thread.
- **How a silent server comes back.** A client probes it. A coordinator has no probe, and tries a real baton after 250 ms.

**The shedder** (`search/src/shedding.rs`) has three levels, and moves between them by periods of 250 ms. A period is overloaded if
most waits in it were over a fifth of the time left, or if over 1% of its searches were shed.

| Overloaded periods in a row | A new search is shed if its wait is over | Writes |
|---|---|---|
| 0 or 1 | twice the time that it has left: 30 ms in the queue, of a deadline of 50 | |
| 2 or more | a fifth of that time | |
| 8 or more | the same | The share of searches that is shed, less a tenth |

The old rule took 100 ms of queueing for overload. But at 85% of capacity, by arithmetic, the queue that a pause of 20 ms leaves takes
113 ms to drain. A thread could then stay strict for a second, and shed the searches of the next pause too.

## Measurements
Six servers of one thread, 300,000 vectors as f16, and the generator, on 11 cores of the 32-core host. Other work kept its load
average near 100, so all ran under `chrt -r 1`. What the cluster could answer varied between 12,000 and 16,000 a second from
minute to minute. So the figures compare the builds, run alternately three times, and are not rated loads.

    trellis cluster up --dir DIR --servers 6 --threads 1 --memory 700MiB --share-files
    trellis bench load --url URL --rows 300k --datatype f16
    trellis bench run --url URL --rate RATE --seconds SECONDS --samples 0

| | Before (2f7f708) | After |
|---|---|---|
| 10,000 a second for 10 s. Every 0.4 s all processes get SIGSTOP, for 5, 10 and 20 ms in turn. Failed | 22, 73, 2 | 0, 1, 0 |
| 9,000 a second for 5 s, with one server frozen for the last 3. Failed | 0, 0, 0 | 0, 0, 0 |
| ... and p99 in ms | 9.0, 7.5, 8.2 | 8.0, 10.7, 7.9 |
| 24,000 a second for 7 s, `--traffic skewed`. Full replies a second | 12,734; 14,018; 12,493 | 13,369; 13,176; 11,559 |
| ... and the share of writes refused | 27, 24, 29% | 33, 34, 39% |

Pauses now cost next to nothing. The rates with a frozen server and in overload differ by less than the host's noise. More writes are
refused in overload. None of this was measured with a disk that is the limit.

## Tried, and not kept
- **No levels at all:** shed a search only if its wait is longer than its time left. It rode out pauses as well. But in the overload above,
  the queue stood at half the deadline, and batons ran out of time in it. One run had 7,188 partial replies and 11,457 full ones a second,
  where the same build with a second level had 51 and 14,462.
- **That same limit as the first level.** It sheds at 22 ms, which is too near to a pause of 20: at 11,000 a second, 17 pauses failed 32 and 17 searches.

## The constants
The tick, the lease and the clocks' drift now give the other periods of consensus, and the time-outs of servers and clients that must
outlast an election (`types/src/timing.rs`). No value changed. The relations that safety needs were comments in several crates, or unsaid,
and are now assertions that the compiler checks. Sizes, batch limits and the fitted numbers of search depend on nothing else, and stay beside their code.

## Left apart
Consensus has its own rule for a slow member ([slow-servers.md](slow-servers.md)). It times heartbeats and not searches, and it withholds
leases, which takes a second and must be rare. The failure detector acts within milliseconds, and its mistakes cost only a detour.
