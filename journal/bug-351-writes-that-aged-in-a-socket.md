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

**Still open.** Delays that the server cannot see, as [guarantees.md](../docs/guarantees.md#limits) says. Only versions on writes can end those.

**Tests.** `test_no_kind_of_write_is_made_after_it_has_waited_for_a_paused_server`, and `a_write_that_has_waited_*` for gRPC and TLS.
