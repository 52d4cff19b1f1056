# Seeing where slow searches' time goes

**Problem.** Holds of ten minutes failed in short bursts whose cause was not known. [bursts.md](bursts.md) traced one kind, with `perf` and
servers that were changed to print. That takes hours, and an operator cannot do it at all. We wanted a record that is always on, that covers
failed searches and every holder of a baton, and that costs well under 1% of a search.

[docs/operations.md](../docs/operations.md#slow-searches) describes the log, and
[docs/benchmarks.md](../docs/bench.md#bursts-and-their-causes) how a burst gets its cause.

## Where the times are kept

| Option | |
|---|---|
| In the baton, and from there in the reply's trace | Exact for each search, and the client could subtract it from its own time. But the searches that matter most are those whose baton never comes back, or loses a race. Every baton would grow, the engine would need a clock, and the field would need a new format version. |
| OpenTelemetry spans, sampled | To sample at the start misses the rare slow search. To decide at the end means exporting every span first. |
| **Each server logs its own slow spans, and the reader joins them by ticket** | Built. No message between servers changes, and the engine only says which search a message or a read belongs to. A server of an older build is left out. |

The join is done by the reader and not by a server, so that a struggling cluster is not given more work. The lists belong to the server and
not to each thread, so that a reply's size does not depend on the number of cores. Only a slow span takes their lock.

In an overload every search is slow, and a plain ring would lose the start of it within milliseconds. So a list keeps the 16 worst of each
tenth of a second, and covers at least six seconds.

## Spans are not enough
While a thread is held up, new searches wait in its sockets, where nothing times them. They are then served quickly. So the thread also
watches itself. At most every 5 ms it reads how long it has waited at the gate, run, and been runnable without a core (`schedstat`), and
compares that with the last reading. If its timer fired late and none of those explains it, the thread was paused.

The gate names the control thread's longest activity in each closing. The last one would mislead, since a long sweep is often followed by a
short write. If the control thread is descheduled with the gate closed, the blame goes to whatever it was doing.

## What it costs
These are from the 32-core host at a load average of about 110, as the measuring thread's own CPU time, in a build of the test profile.

| | Measured | At 1,250 searches a second on a thread |
|---|---|---|
| The spans of a search with a hand-off, and reads on both servers, in a loop | 0.43 to 0.44 µs | 0.44 µs a search |
| One reading of the thread's clocks, in a loop | 1.8 µs | 0.3 µs a search |

That is 0.25% of a search of 300 µs. A loop keeps its data in the cache, so the real cost is higher. It was not measured from end to end.

**Wrong guess: that a thread could wake every 5 ms to look for pauses.** On an idle release build each wake-up took 74 to 84 µs, which is
1.3% of a core. So pauses are found by the timer that the thread sets anyway for hedges, and it wakes for their sake only every 50 ms, for a
second after its last search. That came to 24 wake-ups in 0.7 s, and 0.3 to 0.7% of a core, on a thread with nothing else to do. The price
is that a pause which begins with no timer near is measured short, or missed.

## A trial
1M vectors on six servers of two threads, on the same busy host, under `trellis bench run --rate 2000 --seconds 125`. One server was stopped
for half a second, and later another was killed. The report put both down to the right server, as `paused` and `silent`. Of its 91 bursts,
65 were `no_core`, as they should be with that load average, and 4 were unexplained. Threads still woke every 5 ms in that run. A second
run, with the present timer, named both servers again.

## What is left
- A burst is matched with a stall by time alone. The client does not report which server a slow search was waiting for.
- Time in the network cannot be told from time in a socket. The kernel's receive timestamps would separate them.
- `walk` includes routing and reranking from the cache, and the waits between the slices of a long walk.

## The rules in detail

A search's time starts when a server reads it from its socket. If the thread is held up, the search waits in the socket unseen, and
is slow only for the client. So the log also has each **stall**: 4 ms or more for which a search thread did not serve its connections.

`GET /v1/slow-log` returns one server's log. Its `searches` are those that it coordinated, and its `visits` are the times of 2 ms or more
that it spent on other servers' searches, under the same `ticket`. Each list keeps the 16 worst entries of every tenth of a second, failures
first, and the last 1,024 in all. So the log is a sample, and the metrics have the totals. To follow a log, pass each
reply's `now_us` as the next call's `since_us`. A restart empties it.
