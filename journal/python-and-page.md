# The Python client and the status page

## Python: HTTP, and one implementation
gRPC would have brought the bulk import and the stream of searches. It would also have brought generated code that must
match the user's `protobuf`, and its Python library gives one status both for a connection that was never made and for
one that broke. That is the very difference on which the retry of a write depends. So the client speaks JSON, which
`orjson` writes straight from NumPy's memory. Only this was built. One process made 3,600 to 4,500 searches a second
(the runs of [the adapter](../clients/big-ann-benchmarks/README.md), on a shared host).

The blocking client runs the asyncio one on a thread. Two implementations would have had two sets of rules for failover,
and blocking sockets cannot race two servers or keep one deadline over a whole call.

**Less than success is an exception.** A result with a `partial` flag, or a list of outcomes, is easily left unread.

**Only the last row of an id is sent.** Batches go out four at a time, and refused items are sent again later, so an
earlier row could have landed last.

**The HTTP library retried behind our back.** aiohttp sends a `PUT` or `DELETE` again if a kept connection breaks, so a
collection's deletion could have been made twice. A test showed that it did, and a middleware now prevents it.

Unlike the Rust client, it does not limit second tries. It has few searches in flight, and each is sent at most three times.

## The page is only a client
It could have shown batons of real clients' searches, at the price of a branch and a shared slot on the search path, and
it would have had nothing to show on an idle cluster. Instead it fetches a stored vector and makes a traced search
itself, through the public API. So it needs no rights of its own, and what it draws is what anyone can ask for. It shows
every search that it makes, and many have no hand-off.

Rates are differences between two polls of `/v1/cluster`, so servers keep no history and do nothing while nobody looks.
The one change to a search is that its time goes into an array of atomic counters, in place of the metrics library's
histogram, which took a lock and would not show its counts.

A poll makes one server ask all the others, so the page waits 20 ms longer for each server. With 48 real servers on
one crowded host, a poll took 20 to 57 ms and returned 60 KB. The layout for 200 is tested with made-up replies only.
