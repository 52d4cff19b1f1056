# Other ways to take a secured server down

After [S1](bug-S1-callers-with-no-key.md) and [S3](bug-S3-round-the-budget.md) were fixed, somebody who wrote neither fix tried other ways to
the same ends.

**The set-up.** Three servers of 256 MiB and one thread each, with TLS and keys, on loopback. Two processes sent each burst for about 4 s to
one server, and kept 400 connections open, or 6,000 for hellos and idle sockets. Meanwhile a client with a read-write key searched and upserted,
on one lasting connection and on new ones. No limit on memory was enforced, so the measure is the server's peak resident size. The
host was badly overloaded, so the times are only rough.

| Protocol | Bursts |
|---|---|
| TCP and TLS | Idle sockets, and replayed hellos on sockets that stay open |
| HTTP/1.1 | Pipelined requests and gets that are never read; unfinished headers of 64 KiB; chunks of one byte; a `Content-Length` with 60 leading zeros, which the scanner of headers reads otherwise than the library does |
| HTTP/2 | Rapid resets; a window of zero; pings; settings; endless `CONTINUATION`; large headers named in one byte; 250 headers or trailers of one byte; bodies in frames of one byte; unread gets and searches |
| gRPC | A thousand idle streams; frames piled on a stream whose reply is unread; batches for a collection that does not exist, or has a name of 300 KB; unfinished upserts |

| Caller | Peak | The client with a key |
|---|---|---|
| No key, with TLS | 54 MiB | Every call succeeded, within 0.2 s. |
| No key and no TLS, from thousands of addresses | 67 MiB | Every call succeeded. A new connection took up to 1.3 s. |
| Hellos from an address that has shown no key, or from thousands | 52 MiB | Every call succeeded. A new connection took up to 0.4 s. |
| Hellos from the client's own address | 49 MiB | Every call succeeded. **A new connection took 2.7 s.** |
| A read-only key, at first | **661 MiB** | See [S3](bug-S3-round-the-budget.md#what-the-first-fix-left). |
| A read-only key, once that was mended | 155 MiB | Calls took up to 1.2 s, and all succeeded but for the case below. |

No server died, although one with a hard limit would have at 661 MiB.

A read-only key at the client's own address could pass the limit on connections. The server then closed the client's lasting connection while
it was idle, and 9 of 34 calls on it failed. From another address none did. That, and replayed hellos from the client's own address, have
[since been mended](bug-S1-callers-with-no-key.md).
