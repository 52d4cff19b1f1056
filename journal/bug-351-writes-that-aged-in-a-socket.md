# Bug 351: an abandoned upsert on a paused server undoes a later delete

**Problem.** A client sends an upsert to a paused server, gives up, upserts elsewhere, and deletes the id. If the first connection stays open, as behind a proxy, the server wakes, reads the upsert as new,
and the id is back. That is linearizable, since the first call never ended, but nobody expects it. The same holds for any write, such as the deletion of a collection that has since been made again.

**Options.** None was timed, since each was decided by what it can see.

| Option | Why not |
|---|---|
| The kernel's receive timestamps | They need `recvmsg` beneath TLS on the searches' path, and TCP keeps only the latest stamp of the segments that it joins. |
| `TCP_INFO`'s time since the last data | One ping of HTTP/2 hides an old request. |
| Probing each connection after a pause, until it is empty | It needs state for each connection and for the backlog of the listener, and misses what the sender's kernel was still holding. |
| **A watch on each thread that reads sockets** | Chosen. |

**Fix.** Each such thread looks at the clock four times a second. A look that is a second late shows a pause. A write that began before it, or in the three looks after it, is refused with 503. The check is made where
the control thread takes a request, which every protocol and kind of change passes through. So it also stops a write that was read just before the pause, and the rest of a write by filter.

**The threshold.** Five seconds is the default time-out of common HTTP clients, and many programs set less. One second is a lease: a longer pause has disturbed the server's writes anyway.
The price is that a fresh write is refused for 0.75 s after such a pause.

## Requests behind others
The watch dated a request by when it was *parsed*. An HTTP/1.1 upsert that was pipelined behind six counts was parsed after the three looks, and undid a delete 10 times of 10. No pause is needed either:
a slow request or an unread reply keeps the next one unparsed, HTTP/2 stops reading while it cannot send, and a connection can wait to be accepted.

| Option | Why not |
|---|---|
| Refuse every pipelined write | It breaks programs that pipeline promptly, and does nothing for HTTP/2. |
| A pipelined request takes the age of the one before it | A pipeline that never empties would be refused every second. |
| **Date each read by when its socket was last known to be empty** | Chosen. It is beneath all protocols, and above TLS, and needs no system call. |

A write that is over a second old by that date when it is parsed is refused, and the pause watch is asked about that date too (`gateway/connections/backlog.rs`). What the sender's kernel held follows within a round trip, so after a late
backlog the socket must be empty for 250 ms in all. That makes the price of a pause one second of refusals. Bytes that were there before `accept` are dated by `TCP_INFO`, as old as their connection (`net/age.rs`).

## What is left
Delays that the server cannot see, as [guarantees.md](../docs/guarantees.md#limits) says. [Versions on writes](versions.md) end those.

No server can do without them. In one run a client sends an upsert, gives up, and deletes the id, and a proxy passes the upsert on afterwards. In the other it deletes the id, and then sends the upsert through a prompt proxy.
The server reads the same bytes at the same moments, on a connection that the proxy has just opened. The second upsert must be saved. A plain HTTP request has no time or token of its sender's, and to demand one would refuse
every client that works today. The first run still keeps promise 3, since its upsert ended unknown.

**Tests.** `test_no_kind_of_write_is_made_after_it_has_waited_for_a_paused_server`, and `a_write_that_has_waited_*` for gRPC and TLS, and `test_a_write_behind_*`.
