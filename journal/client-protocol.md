# How a client talks to the cluster

**Problem.** A search that finds its blocks in RAM costs a few hundred microseconds of CPU, so the
protocol that carries it is worth tens. And a client must get one outcome within 50 ms even if the
server that it asked has died or frozen.

## One call for each search, or a stream
`cargo run --release --example protocols -- URL`, against one server with one search thread. The
collection has ten points of 96 dimensions, so the protocol is nearly all the work. Microseconds of
CPU for each search, in three runs. Other work kept the 32 cores at a load average of about 70, so
compare the rows and do not trust their absolute size.

| In flight | Protocol | Server | Client | Searches a second |
|---|---|---|---|---|
| 1 | HTTP/JSON | 37 / 40 / 38 | | 12,600 / 11,200 / 11,800 |
| 1 | unary gRPC | 46 / 38 / 41 | 41 / 33 / 35 | 11,400 / 13,900 / 13,100 |
| 1 | **stream** | 24 / 21 / 22 | 19 / 16 / 16 | 23,000 / 27,400 / 26,600 |
| 16 | HTTP/JSON | 41 / 41 / 48 | | 12,800 / 13,900 / 12,800 |
| 16 | unary gRPC | 25 / 26 / 27 | 20 / 20 / 21 | 22,600 / 21,700 / 20,800 |
| 16 | **stream** | 11 / 11 / 9 | 4.7 / 4.7 / 3.9 | 64,900 / 63,400 / 75,900 |
| 64 | HTTP/JSON | 41 / 44 / 47 | | 13,000 / 15,800 / 13,300 |
| 64 | unary gRPC | 28 / 29 / 29 | 23 / 24 / 23 | 22,100 / 27,100 / 23,600 |
| 64 | **stream** | 10 / 11 / 10 | 4.5 / 5.5 / 4.7 | 75,700 / 68,200 / 73,100 |

The HTTP client has a thread for each call, so its cost says nothing of the protocol.

**Choice: a stream, with batches that form by themselves.** Each end sends all that is ready whenever
its connection's task runs, and never waits for more. It saves 15 to 20 µs on each side.

The guess was that the saving would come from batching. In fact it is as large with one search in
flight, where there is no batch: what a stream spares is the HTTP/2 stream for each call, with
its headers, trailers and task. Batching then saves 10 to 15 µs more, for both kinds of gRPC. That
matters, because a client spreads its searches over every thread of every server, and so at moderate
rates most batches hold one search. On five servers at 12,000 searches a second, the whole of
`trellis bench run` took 28 to 37 µs a search, and not the 5 of the table. So a busy client now
[waits a little](client-batches.md).

**Writes stay unary.** They already come in batches, and a stream would save 20 µs a call, where a
write costs hundreds on three replicas. A call also has a clean answer to "was it taken?": if the
connection was never made, or the server itself said no, it was not. On a stream that breaks, every
write that had been queued would be in doubt.

**One port, and no hop between threads.** Each search thread serves its own connections, so a request
is read, walked and answered on one core. The price is that one connection can use only one thread,
so the client opens one for each, and sends a search on the less busy of the next two.
That should spare a stalled thread, but no gain could be told from the noise of a shared host. Under a mixed load (below), all of HTTP/2, gRPC and the API's own
code took 3% of the servers' samples, not counting the kernel.

## Failing over without making overload worse
A frozen server looks like a slow one, and asking twice is just what a slow cluster cannot afford.
The client tells them apart by whether *anything* has come over the stream since it asked. These rules are now
[shared with coordinators](overload-and-slow-servers.md), and judge silence by the server and not by the stream.

- Lost or silent: the second search replaces work that is not being done, so it is free.
- Answering others, or refusing: a second search adds work, so only one in twenty may be sent.

It asks again at 40% of the deadline, which leaves the second server more time than the first had. While most servers are
late at once, it asks again only for one that is silent as others answer ([bursts.md](bursts.md)).
The first version had two flaws, found by reading it again:

- A client that was itself kept from running found every stream silent, with the replies unread in
  its sockets. Now a timer that fires over 3 ms late waits 3 ms more before it judges.
- A server that stalled again within 5 s was shunned twice as long, up to 1.6 s. On a busy host all
  servers stall that often. Now the doubling needs a relapse within half a second.

`trellis bench run --rate 2k --insert-share 0 --delete-share 0` on five servers and 200,000 vectors,
on the same overloaded host, with one server harmed part of the way through:

| Fault | Searches | Errors | p99.9 |
|---|---|---|---|
| none | 15,913 | 0 | 14 ms |
| killed | 15,913 | 0 | 15 ms |
| frozen | 15,913 | 41 overloaded, 16 out of time | the deadline |
| frozen | 11,967 | 0 | 15 ms |
| frozen | 11,967 | 913 overloaded, 12 out of time | the deadline |
| frozen | 11,967 | 0 | 18 ms |

The errors are not explained. Runs with no fault had bursts of the same two errors while other work
held the host, so these runs cannot tell the freeze from the neighbours.

## The allocator
mimalloc was the plan. `perf record` on five servers under `trellis bench run --rate 5k` put 7.4% of
the samples in glibc's allocator and 5.0% in mimalloc, and the CPU for each search was 404 and 403 µs.
In six pairs of runs mimalloc's servers were 31 to 35 MiB larger, which the ssd profile would take
from the block cache. So the system's allocator stayed, until 10M vectors told a different story
(walk-speed.md).

## What Schemathesis found
`schemathesis run URL/openapi.json --checks all -n 60` made 947 requests to 13 operations. It found no
5xx and no reply that differs from the document. It has two complaints, both left as they are:
`178.0` is refused as an integer, because an id that has been through a float may have lost digits;
and a list that is too long *and* over 32 MiB gets 413, where it expects 400.

It now runs in every `scripts/test`, with those two allowed in `tests/schemathesis.toml`. The first runs there proved less
than they seemed to: it learnt the name of the collection that it was aimed at, deleted it, and got a 404 for the rest.
Kept from that, it found that the document called lists of ids `int64`, so that a generated client would have had only
half of them. With that mended, `EXAMPLES=200 scripts/end-to-end -k openapi` passed 3,524 cases for 15 operations.

**The test was wrong to forbid every 504, and was replaced.** On a busy host it failed once, when a search with `deadline_ms: 1` got the documented
`deadline_exceeded`. No server can promise 1 ms. The seed and the generated requests are the same, but `tests/late_searches.py` now repeats a
search with a deadline of 30 s, and every check judges that second reply. It does so only if the first was a 504 that matches the document, has
that code, and came after the search's time had run out. That time is the deadline less what a server keeps back for its reply and its timers, so
44.7 ms of 50. Any other 5xx fails as before.

| Behind a proxy | The test |
|---|---|
| Two of three servers are paused for 90 ms at each search, so that the third gives real 504s | passes, where the old one fails |
| Every search with a deadline of up to 100 ms gets a 504 once that has passed | passes |
| A 504 comes after 60% of the deadline, or for the long deadline too, or for `deadline_ms: 0`, or for a get | fails |
| A late search gets a 500, or a 504 with another code or a malformed body | fails |
| The second reply is a malformed 200 | fails |

## How the Rust client fails over

- If the connection is lost, or the server has not answered after 40% of the deadline, the client asks another server, and
  the first full reply wins. Unless the server has gone silent, this is limited to one search in twenty.
- It avoids a server that has failed, until that server answers a probe. Meanwhile it looks for the server at the address that the cluster
  gives for it, and at every URL that you gave. With `behind_proxy` it uses the first of your URLs that answers, and none but yours.
- If a server sees no majority, the client asks those that it calls down, and so leaves a zone that is cut off.
- It stops waiting for a call once the server has gone silent both to the client and to the other servers.
