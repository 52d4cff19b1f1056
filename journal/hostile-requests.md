# Clients that try to take a server down

**Problem.** An audit showed that a client with a read-only key, or with none, could exhaust a server's memory or descriptors and
hold up its Raft thread, and that any web page could delete from a quick-start cluster. Each resource had a limit for one request or
one socket, and none for their sum. [docs/operations.md](../docs/operations.md#limits) lists the limits that there are now.

The figures "before" are from 48edeca. Other work kept the host's load average at 40 to 120, so times are only good for comparing.

## Long walks
A walk held the gate, which keeps the Raft thread from applying entries, and its search thread until it was over.

| Option | Why not |
|---|---|
| A lower limit on the beam | Hard queries need wide beams, and a region full of tombstones is slow at any beam. |
| Walk a copy-on-write clone of the replicas | Every slab that is written meanwhile is copied, so a reader could double the memory and slow every write. It does not free the search thread either. |
| Pack the walk into its baton, and send that to itself | No visited set travels, so tombstones would be walked again for ever. Each piece would also read records. |
| **Suspend it, and keep its state** | |

A walk now stops after 8,192 edges, which is several ordinary walks. Work is counted in edges and not in time, so the engine still
reads no clock, and an ordinary search fits in one slice at any dimension. The driver gives suspended walks one slice in each turn,
earliest deadline first. Only eight keep their state, and the rest start again from the baton as it arrived.

Replicas change between slices. Four rules keep the promises:
- Each slice checks the leases and looks every slab up again. If one that the walk has used is gone, it starts again.
- The beam only guides. A vertex's state, record and epoch are read together, in the slice that makes it a result.
- Vertices that may be the query itself are shortlisted at once, so a vector that moves to a new cell meanwhile is not lost.
- An id that is overwritten between slices is found by its [forwarding pointer](overwrites.md), as between two servers.

Three servers of one search thread held 500,000 vectors. Eight clients asked for a beam of 4,096 and a `k` of 1,000, while one
other made ordinary searches and one wrote. It is one build, with the slice made endless for the first row.

| | The gate is held, p50 and p99 | Ordinary search, p50 and p99 | Write, p50 |
|---|---|---|---|
| Whole walks | 2.7 ms, 11 ms, and then for ranking | 12.3 ms, 35 ms | 20.6 ms |
| Slices | 0.2 ms, 2.4 ms | 4.5 ms, 20 ms | 14.6 ms |

The last slice also passes once over the beam and its remote candidates, and took 0.3 ms. That part still grows with the beam.

Half of the simulator's seeds use slices of 8 to 64 edges. At first every gap between slices was half of a network delay. That made
the simulated thread a thousand times slower than a real one, and it rightly turned searches away. Now one gap in eight is long.
The planted bug `dropped-between-slices` was caught at seed 50.
A first version also put a resumed walk behind others with the same deadline, where it lost its state, so none ever finished.

## Memory
Every body and every reply passes through `server/src/gateway/bodies.rs`, and is charged there before it is allocated.

- **Reads and writes have a pool each.** With one pool, a reader could hold it all and have every upsert refused.
- **Each connection has 64 KiB of its own.** Enough connections can fill any pool, however it is divided. The allowance is what
  guarantees an ordinary search, and it spares that search the shared counters.
- **A body is reserved whole, but only after 12 KiB of it have come.** Reserving as it arrives lets many uploads each get a part and
  none finish. Reserving at the head lets a client hold memory by announcing a length.
- **Only HTTP/1.1 uploads wait.** The streams of an HTTP/2 connection share one window, so a waiting one would block those that
  had been let in. They are refused at once, and the importer sends its batch again.
- **An import's long call gives its charge back after each message.** At first it kept it, as a stream of searches does. On a server of
  128 MiB that left no room for even one batch of rows, and the import never ended.
- **A reply is charged until the socket has taken it**, and a request keeps its charge even if its client has left.
- **A size does not bound what is parsed from it.** An empty search takes 2 bytes in protobuf and 64 in memory, and the JSON parser
  quotes an unexpected string at up to six times its length. So lists and strings are counted first. Only calls that carry points
  may be over 1 MiB.

The peak resident size of a server with `--memory 600MiB`, from `cargo test --test processes hostile::memory -- --nocapture`:

| 48 clients at once | Before | After |
|---|---|---|
| Searches of 30 MB | 1,712 MiB | 32 MiB |
| Upserts of 30 MB with no length | 1,606 MiB | 122 MiB |
| gRPC uploads of 30 MB | 1,368 MiB | 96 MiB |
| Gets of 30 MB that are never read | 2,101 MiB | 70 MiB |
| The same, as HTTP/2 streams with no window | 2,149 MiB | 71 MiB |

## Sockets
Time limits alone cannot help, since 1,100 sockets are opened in far less than any fair limit. A limit on their number that refuses
newcomers is just what the attacker wants. So a newcomer is always taken, and another connection is closed for it
(`server/src/gateway/connections/mod.rs` has the order). The API gets half of the descriptors and accepted peers a quarter.
On a server with TLS, callers that have shown no key have [places of their own](bug-S1-callers-with-no-key.md).

With 1,024 descriptors, one client kept 5,000 unfinished requests open and renewed them as fast as it could. Another, at the same
address, made a new connection for each search. Before, its first search waited until the attack had ended. Now 575 of 576 succeeded,
with a p50 of 1 ms, while the attacker opened 5,000 sockets a second. A client that shares the attacker's address has to send its
request before 512 newer connections arrive, which was a tenth of a second here.

## Web pages
Requiring `Content-Type: application/json` is the usual defence, but would break `curl -d`, and does nothing about DNS rebinding.
Requiring a known `Host` of every client would break those that come by a name or through a proxy. So only browsers are checked.
A page can change `User-Agent` in some browsers, but cannot keep them from sending `Accept-Language`, nor `Origin` with a POST.
The price is that the status page needs `--allow-host` to be opened by a domain name that the server does not know, over plain HTTP:
that is exactly what rebinding looks like.

## What else a reader could do
We then flooded the three servers above with each read call in turn, while one client wrote single points.

| Flood | Writes before | After |
|---|---|---|
| 48 clients get 10,000 ids each | all 270 refused | none failed, p50 27 ms |
| 256 clients list ids | p50 670 ms | p50 24 ms |
| Listings on 500 HTTP/2 streams at a time | all 63 failed | none failed, p50 22 ms |
| `/metrics` on 500 streams at a time | p50 2,312 ms, and the server took 769 MiB | p50 202 ms, and 374 MiB |

Gets, listings and writes had shared the gateway's queue and its limit, and the permits to reach the control thread. Each now has its
own. Floods of 404s, of `/v1/cluster`, of streams that are reset at once and of queries far from all data failed no search and no
write. A large get is also printed off the search thread now.

## What it costs
Microseconds of the server's CPU for one search, from `cargo run --release --example protocols`, with 64 in flight on one thread of
an otherwise idle host. These are medians and ranges of five alternating runs, of a0fa4c2 and of the code described here.

| | Ten points, before | After | 200,000 points, before | After |
|---|---|---|---|---|
| HTTP | 47 (45 to 56) | 49 (47 to 54) | 120 (110 to 124) | 126 (105 to 155) |
| Unary gRPC | 28 (24 to 35) | 27 (23 to 31) | 81 (77 to 97) | 88 (79 to 101) |
| A stream | 11.9 (11.4 to 18.1) | 12.7 (11.8 to 18.6) | 68 (58 to 69) | 69 (62 to 78) |

Every difference is smaller than the spread. On three servers, a stream took 115 (77 to 129) before and 130 (120 to 135) after, with
64 in flight, and 147 and 145 with 16. Those runs were too noisy to say whether the first pair differs.

## Not done
- Processor time is shared out [between keys](bug-S8-false-overload.md), but not between clients that have the same one.
- Only a search's coordinator charges for it, and a search whose client has left runs on until it ends or its deadline passes.
- Without TLS, anyone who speaks the servers' protocol correctly is taken for a server, and may send messages of 64 MiB.
- The memory budget is exceeded if the data leaves less than the smallest pools, or than one upsert of the largest size.

## The rules in detail

A message between servers may have 64 MiB, or 8 MiB for a baton, and must arrive within 30 s of its first bytes.

**Memory.** Requests in flight count against `--memory`, and the block cache shrinks to make room for them.

- Reads may use a sixth of `--memory`, and writes another sixth. If the stored data leaves less than that, the two budgets
  shrink, down to 8 MiB each.
- A request is charged four times the size of its body. Large requests may use only three quarters of a budget. Each
  connection also has 64 KiB of its own, which is enough for an ordinary search.
- Whatever one key holds of a budget, the other keys together may still use an eighth of it. If many keys fill it, that eighth goes to those that hold least.
  Each key can always have an equal part of three eighths of it, or a 128th if that is less.
- When there is no room, an HTTP/1.1 upload waits for up to 10 s, an import's sample for up to 25 s, and a get or a write that
  has been read for up to 3 s. A search of a batch waits until its deadline. Other requests do not wait. The request is then refused with `overloaded` (429), and may be sent again.
- Payloads are charged before they are read, and only those in a reply count against its limit. A search, scroll or count waits for that memory until its deadline.
- A request stays charged until the server has finished with it, even if its client has hung up.
- A request that takes over 6 MiB is served only if the server really has that to spare. Otherwise it waits and is refused in the same way, and
  smaller batches still work. A batch of searches needs three times its hits' payloads, and its searches beyond what fits are refused. The largest get needs 36 MiB, and the largest upsert about 80, or up to 145 as JSON with very short numbers.

**Connections.** The limit on API connections is the least of `max_connections` (10,000 by default), half of the process's
file descriptors, and one for each 512 KiB of `--memory`. The server logs the limit when it starts. At the limit, a new
connection is not refused. Instead the server closes a connection from the caller that has the most, where a caller is an address
and a key: the one with the slowest unfinished request if many are unfinished, or else the one that has been idle longest. A key
with under half of an equal share of the connections is spared.

**Callers with no key.** On a server with TLS, a connection counts towards that limit only once it has shown a key. Until then
it uses neither budget, and can displace only others like it.

- Such connections have a quarter as many places of their own, from 16 to 512. For up to 5 s they may also borrow places that no
  client is using. Half of their own places may go to those that have made a request with no key.
- Handshakes wait in lines that take turns. Addresses that have shown the same keys share a line, and so do those that have shown none.
- When such connections are too many, the server closes one that stalls where most do, in the longest line, from the range of addresses that has a crowd.
- If an address that has shown a key opens 64 connections within a quarter of a second, its further ones wait in a second queue of the kernel's for the next 10 s.
  So `ss` shows two listeners on the port.
- A connection that replays another's TLS hello is closed. So a check of health should ask for `/healthz`, and not send a fixed hello.
- A connection's first request is answered at once. Later ones with no key share about 1,000 answers a second, and after 32 of
  them the connection is ended.

Connections from other servers do not count towards that limit. They may use another quarter of the descriptors, and one that
is not from a known server is closed after 30 s of silence.

**Searches.** A search with a wide beam yields to writes and to other searches every few hundred steps, and stops at its
deadline.
