# S1: a caller with no key took a secured server down

**How it showed.** With no key and no TLS, 5.5 MiB of HTTP/2 took a server of 256 MiB to 1,424. Refusals that were never read filled both
request budgets, and 40 of 40 keyed upserts were refused. Idle sockets from many addresses made the server close a working client's.

**Cause.** The [limits](hostile-requests.md) knew one kind of connection. A request was charged to the clients' budgets before it was
authorised, and only once its task ran, by when HTTP/2 had read a thousand more on each connection.

**Fix.** On a server with TLS a connection is a *stranger* until it shows a key or a server's certificate (`server/src/connections/strangers.rs`).
- Strangers have places of their own, and never take a client's. They are charged to no budget.
- A stranger's bytes reach the HTTP library a frame at a time, and none do while it has four calls or an unread reply. So what it holds is
  bounded by what was read. The kernel takes only 16 KiB of its replies, and no body of its is read.
- After a first request with no key, or 12 KiB with none, all strangers share 2,000 reads and replies a second. After 32 such
  requests a connection is asked to end, and after 64 it is closed.
- Requests are authorised and charged as HTTP/2 hands them over. The memory that it keeps for a connection's streams is charged too.

Every client and peer begins as a stranger, so it matters which one gives way. Refusing newcomers, or making them queue, lets a flood keep
everybody out. Taking one from the address that has the most picks a client with eight connections over a flood with one address for each. So
the server takes the most crowded *stage* (connected, in the handshake, secured, plain, known to have no key), then the narrowest range of
addresses that has over an eighth of that stage, and then the oldest.

A first version still let a flood of replayed TLS hellos delay a new client by 4.8 s. Each was answered before the next connection was
accepted, so the kernel's queue filled. Now hellos from addresses that have never shown a key or a certificate wait in the server's own queue,
where the rule above applies, and none is answered if its caller has left.

**What cannot be told apart.** A flood that stalls at the very stage where a newcomer is, from the newcomer's own address or from everywhere,
displaces it if it stays there while some hundreds of newer connections arrive. A client stays at each for about one round trip.

**Hellos from a client's own address**, as behind one NAT or load balancer, are answered at once, and so could fill the kernel's queue. No client sends
the same random bytes twice, so a copy of a recent hello is now closed before it is parsed. Hellos that all differ cannot be told from a client's, because
a key is shown only after the handshake. **That is a known issue.** We tried giving each such address a credit of 1,024 hellos, which keys topped
up, and queueing the rest. In floods of 5 s on loopback, a client with a key made new connections from the flood's address and from another:

| Flood | Build | Served at the flood's address | The slowest from another |
|---|---|---|---|
| Copies, on 12,000 open sockets | before | 3 of 3, within 3.5 s | 3.5 s |
| | with copies closed | 123 of 123, within 0.07 s | 0.07 s |
| All different, on 12,000 | before | 3 of 3, within 3.1 s | 3.1 s |
| | with the credit | 64 of 68, within 1.1 s | 0.8 s |
| All different, on 3,000 | before | 35 of 35, within 0.14 s | 0.14 s |
| | with the credit | **23 of 48** | 0.18 s |

The server's queue is bounded, so it turned away clients that the kernel's had only delayed, even in a flood that had done no harm. The credit was taken out.

A filter on the listener could drop only the flooding address's SYNs while the kernel's queue is long, so that nobody is refused. It was not built. If it acted early,
clients at that address would wait a second or more in floods that now cost them 0.14 s. If it acted late, the others would still wait out most of the queue.

**Keys at one address.** At the limit on connections, the server closed one from the address that had the most. So a read-only key could have the idle
connections of another key at its address closed. It now takes one from the pair of address and key that has the most. That was not
enough: a flood with an address for each connection never has the most, and closed a working client's instead. So a key with under half of an equal
share of the connections is now spared. Among those who share one key, such a flood still displaces the others.

**False replays.** A retry or a resumption has new random bytes, and the second hello after a `HelloRetryRequest` is not looked at. But a hello in records
of one byte has only one of them in its first 43 bytes, and was closed if that matched. The check now applies only if the first record holds them all.

**Hellos in 10,000 records** of one byte cost more to join than to answer, and were joined before they queued. So a flood of them delayed new connections
by 2.3 s even from addresses that had shown no key. A hello that is not in one record now waits for a turn first, and the delay was 0.23 s. From an address
that has shown a key they are part of the known issue. The test is `a_hello_in_many_records_is_not_parsed_before_its_turn`.

**Tests.** `hostile::strangers` in the tests of processes, and the tests of strangers and of floods in `server/src/connections/tests.rs`.

## Cost
A client's bytes now pass through a scanner that finds where headers end. Its time was not measured. A client with a wrong key and over 64
calls at once on one connection sees the later ones fail as a broken connection. Handshakes still take the time of the thread that accepts
connections, which does no searches. Remembering hellos takes up to about half a MiB.
