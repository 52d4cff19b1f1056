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

## Again, with a real limit on memory

Somebody who wrote none of the earlier fixes then tried other bursts on the same kind of cluster, with 10,000 vectors of 256 dimensions.

**The limit** was an `RLIMIT_DATA` of 416 MiB on each server: `--memory` and 160 MiB. That limit counts writable address space, touched or not, and a
server at rest had about 160 MiB more of it than was resident, for its 17 stacks and its allocators' reserves. `MIMALLOC_ARENA_RESERVE=32MiB` was set too,
since mimalloc otherwise reserves 1 GiB at once, within which no limit would bite. A first try allowed only 320 MiB, and **a server died** of an allocation
that failed. Its last reading was a peak of 161 MiB resident, so that margin was too small. At 416, e9ff9b4 died of the burst of statuses with no key.

**The bursts** lasted 4 to 6 s each, over TLS, on up to 1,000 connections, first with no key and then with a read-only one. Meanwhile a client with a
read-write key searched and upserted, on three lasting connections and on new ones.

| Protocol | Bursts |
|---|---|
| HTTP/1.1 | Unread gets of 10,000 ids; wide searches that are abandoned; unfinished, oversized and deeply nested bodies; idle connections from one address and from a thousand |
| HTTP/2 | With a window of zero, unread statuses, metrics, gets and listings of ids; wide searches that are reset at once |
| gRPC | Unread gets; streams of searches for 1,000 results that are never read; messages that claim 30 MiB and stall; 30 million packed ids |

**Two bursts with the read-only key hurt the client**, and both are mended. Idle connections from a thousand addresses had 131 of its 511 calls fail as
closed connections ([S1](bug-S1-callers-with-no-key.md)). Abandoned listings had 7 of 114 refused as `overloaded` ([S3](bug-S3-round-the-budget.md)).

After that, in one run of all 30 bursts, no server died, and all of the client's 5,206 calls succeeded, within 0.6 s.

| Caller | Peak resident size | Peak towards the limit of 416 MiB |
|---|---|---|
| No key | 77 MiB | 233 MiB |
| A read-only key | 191 MiB | 359 MiB |

## A third time

Somebody else again, who wrote none of those mends, used the same cluster and limit. It held 30,000 vectors of 128 dimensions and 8,192 of 1,024. Each flood lasted
6 s, with no key and with a read-only one where that made sense. A client with a read-write key searched and upserted over HTTP/1.1 and gRPC, on lasting connections and on new ones
from two addresses. It also made calls that are too large for its allowance: k = 300, 50 ids or points, and 16 searches at once.

| Protocol | Floods |
|---|---|
| TLS | Hellos that differ, are replayed, are huge or come in tiny records; silence after the handshake; a server's first byte |
| HTTP/1.1 | Idle and unfinished connections from many addresses; blank lines; chunk extensions; `Expect` and `Upgrade`; endless bodies; the largest gets; listings; the slow log |
| HTTP/2 | Unread 403s; streams that were open once; priority, unknown, empty and padded frames; provoked resets; abandoned gets and searches; unknown collections |
| gRPC | Unread routes and largest gets; times; forbidden imports; streams of searches with no time left, or ten minutes |

**With no key** no server died, and no call failed. Hellos from the client's own address delayed new connections from both addresses by up to 5.7 s, which is the
known issue S1, while calls on open connections took at most 0.12 s. Hellos in tiny records [did so from any address](bug-S1-callers-with-no-key.md).

**With a read-only key, a server died** ([S6](bug-S6-largest-get.md)), and 12 other floods had some of the client's calls refused ([S7](bug-S7-one-key-holds-the-budget.md),
[S8](bug-S8-false-overload.md)).

After those were mended, in one run of all 65, no server died, and the peak was 202 MiB. Every call succeeded in 61. The other four were streams of searches with the read-only
key. One was meant to overload the server. The other three did so because the host's load average was over 200, and had done no harm when it was about 25. Threads have [since been shared out between keys](bug-S8-false-overload.md).

## The fixes of S6 to S8

- A get that is printed in pieces was byte for byte what smaller gets give, over HTTP/1.1 and HTTP/2: with f32 and f16, from 33 to 4,096 dimensions,
  with absent and repeated ids, and on both sides of the threshold. A slow reader and the Python client got it whole. After 40 clients had hung up on
  gets of 19 MiB of vectors, another such get was served.
- Writes are still shed under a real overload. A busy server also shed them for searches with no time left, which is [now fixed](bug-S8-false-overload.md).
- While a read-only key floods the reads' budget, another key's gets of 2,000 ids fill its reserve. Some of those were refused, and so were up to 2% of the
  searches that it sent 16 at once beside them. No reply was cut short.
- Two tests of memory failed when their own clients were starved or paused, because the server closes an uploader that is slow while memory is short.
  Their uploads are now sent again until they are answered, but only if the server has logged that reason.

## A fourth time

Somebody who wrote none of the fixes so far attacked 7dbe97f4, which shares threads out between keys. The cluster, its limit and the client with a read-write key were those
of the third time. That client's searches allowed 2 s. It also searched at the default deadline, which is counted apart. The host's load average was 90 to 200, so times are rough.

| Protocol | New floods, of 3 to 6 s |
|---|---|
| HTTP/1.1 | JSON that is just small enough to be parsed in line; pipelined metrics; searches for 1,000 results on 300 connections |
| HTTP/2 | Bodies whose last bytes all come in one record; metrics, statuses and the OpenAPI document; gets that are printed in line; thousands of small gets |
| gRPC | Batches of 100 and 1,000; empty searches and batches; tiny and padded batches for an unknown collection; batches that end together; zero queries; packed ids; unary searches |

**With a read-only key, 7dbe97f4 did not serve the client throughout.** No server died, but one came within 4 MiB of its limit. Two of the client's searches were refused in the flood
of statuses, and on servers of 2 GiB two of its gets ([S11](bug-S11-one-key-takes-every-permit.md)). Batches for an unknown collection held uncharged memory
([S10](bug-S10-uncharged-lookups.md)). The code also showed that the slow log gave away 16 bits of a hash of each key ([S8](bug-S8-false-overload.md)).

Whoever found those mended them, so **nobody else has attacked those mends**. The rest is of df060136 with them. These are the client's slowest calls on lasting connections, with
both builds flooded at the same time. With no flood they took 0.09 s.

| Flood | Before | After |
|---|---|---|
| Batches of 100 on 180 streams | 0.68 s | 0.39 s |
| Empty searches | 0.60 s | 0.28 s |
| Tiny batches for an unknown collection | 2.22 s | 0.21 s |
| Those, with padded ones | 3.48 s | 0.25 s |
| Metrics | 0.98 s | 0.16 s |
| Statuses | 0.90 s | 0.34 s |
| Small gets | 1.46 s | 0.20 s |
| The same, for the client's own gets and larger calls | 2.76 s | 2.02 s |

- **With no key,** in all the earlier floods and the new ones, no server died and no call failed. Hellos from the client's own address still delayed new connections by up to 4 s (S1).
- **With one read-only key,** in all the earlier floods and the new ones, no server died and no call failed. The peak was 158 MiB.
- **At the default deadline,** up to 16% of the searches were partial or errors in a flood, and up to 0.6% with none.
- **On nearly full servers** of 210 MiB, in 12 floods that included the largest gets, none died and the peak was 249 MiB. **Two calls were not served:** a get timed out
  behind abandoned ones, and a search for 300 results was partial. Up to about half of the searches at the default deadline were partial or errors. No run without a flood was made there.
- **With 48 read-only keys at once** no server died, and the peak was 149 MiB. But the client then has a 49th of a thread, and some of its searches were partial or refused for memory.

## A fifth time

Somebody who wrote none of the fixes so far attacked cc1b5db4, on the same cluster and with the same limit. The client also got three ids and listed ids, ten times a second.
The load average was 60 to 145 on 22 cores, and the builds were not flooded at the same time, so times are rough.

**With a read-only key, cc1b5db4 did not serve the client throughout.** The code also showed holes in the fixes of [S10](bug-S10-uncharged-lookups.md) and
[S11](bug-S11-one-key-takes-every-permit.md), which tests then confirmed. These are the client's slowest gets and listings, in floods of 5 s:

| Flood | Before | After |
|---|---|---|
| Thousands of small gets | 1.5 s | 0.2 s |
| Gets of one id, at all servers | **failed** after 5 s | 0.2 s |
| Abandoned gets | 1.9 s | 0.2 s |
| Gets of 300 ids | 1.0 s | 0.3 s |
| Listings, at all servers | **failed** after 5 s | 0.2 s |
| Requests for the threads' times, which delay large replies | 1.8 s | 0.1 s |

Floods of batches of 10,000 searches, of two million tiny fields and of names sent twice failed no call with either build. [S1's page](bug-S1-callers-with-no-key.md) has the floods of hellos.
With 48 read-only keys at once, some of the client's searches were still late or shed with both builds. Whoever found these mended them.

## A sixth time

Somebody who wrote none of the fixes attacked 18799344, which has those mends, on the same cluster and with the same limit. The client also wrote an id through one server and
at once read it through another. After each flood, both keys asked every server for large replies, a listing and a lookup, which a leaked charge or a stuck queue
would have refused. Descriptors were counted too. The load average was 36 to 93 on 22 cores.

| Aim | New floods |
|---|---|
| Batches that start in slices | Large and padded ones that are left unread or dropped half way; a hundred such streams on a connection; lookups on streams that are never read |
| The keys' turns at a directory | Gets and listings that are reset; gets of absent ids, and of the ids that the client writes; gets, listings and batches together |
| The other threads | Large bodies that are abandoned as they are parsed |
| The lines of hellos | Pulses; silent sockets and half hellos from a crowd; more crowds than have places; a key shown from 5,000 addresses |

| Run | Floods | The client's calls | Failed | Peak resident size | Searches at the default deadline that were partial or errors |
|---|---|---|---|---|---|
| The new floods, for 5 s | 20 | 13,150 | 0 | 136 MiB | 11 of 3,034 |
| The worst earlier ones, for 4 s | 42 | 30,654 | 0 | 193 MiB | 9 of 6,437 |
| For 30 s | 6 | 19,833 | 0 | 135 MiB | 8 of 4,509 |
| On servers of 210 MiB with twelve more collections, and a limit of 370 | 14 | 7,459 | 0 | 192 MiB | 30 of 1,760 |
| At 94c0effc, which changes how searches are spread | 10 | 7,993 | 0 | 187 MiB | 3 of 1,916 |

The searches that count as calls allowed 2 s. With no flood no call failed, and 2 of 1,022 searches at the default deadline did. In the worst flood 7% of those did.

**No server died,** with no key or with one read-only key. No read missed the write before it, and nothing was refused once a flood had ended. With a server paused for 4 s,
a few upserts were `unknown`, as many as with no flood.

**The client was served throughout on its open connections,** within 1.3 s. On new ones it was not always, and both cases are the known issue [S1](bug-S1-callers-with-no-key.md):

- Hellos from its own address delayed them by up to 4.3 s in a flood of 4 s, and by 14 s in one of 30 s. None failed.
- In a further run, the client also made each call from an address that it had never used. Hellos with no key from thousands of addresses had **31 of 56 of those calls fail** as closed
  connections. Hellos from one address, or from 160 that had shown the read-only key, failed none.
