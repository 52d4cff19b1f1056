# S1: a caller with no key took a secured server down (open for floods of hellos)

**How it showed.** With no key and no TLS, 5.5 MiB of HTTP/2 took a server of 256 MiB to 1,424. Refusals that were never read filled both
request budgets, and 40 of 40 keyed upserts were refused. Idle sockets from many addresses made the server close a working client's.

**Cause.** The [limits](hostile-requests.md) knew one kind of connection. A request was charged to the clients' budgets before it was
authorised, and only once its task ran, by when HTTP/2 had read a thousand more on each connection.

**Fix.** On a server with TLS a connection is a *stranger* until it shows a key or a server's certificate (`server/src/gateway/connections/strangers.rs`).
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
accepted, so the kernel's queue filled. Now hellos wait in the server, where the rule above applies, and up to 32 connections are accepted
before each is answered. None is answered if its caller has left.

**What cannot be told apart.** A flood that stalls at the very stage where a newcomer is, from the newcomer's own address or from everywhere,
displaces it if it stays there while some hundreds of newer connections arrive. A client stays at each for about one round trip.

**Hellos from an address that has shown a key,** as behind a NAT or a load balancer, were answered at once, so a flood of them filled the kernel's queue for
everybody. No client sends the same random bytes twice, so a copy of a recent hello is closed before it is parsed. Hellos that all differ cannot be told from a
client's. Queueing them in the server was tried, with a credit of 1,024 for each address. But that queue is bounded, and turned away 25 of 48 clients at the
flood's address, whom the kernel's had only delayed. What is built is in `server/src/gateway/connections/handshakes.rs`:

- Such an address is a *crowd* for 10 s once it opens 64 connections in a quarter of a second. A filter then steers its connections to a second listener on
  the same port (`server/src/net/steering.rs`), which is emptied only as fast as its handshakes are answered. So the flood has a kernel's queue of its own, of the
  same length as before. It takes no more places or descriptors, and nobody is turned away.
- A read-only key can be shown from thousands of addresses, none of which need be a crowd. So all hellos wait in *lines*, by the keys that their addresses have
  shown. The lines take turns, and the longest gives way. When the table of addresses is full, it forgets those of its longest line.

A first version answered 256 hellos at once in each quarter of a second, and had one line for the rest. On a busy host those 256 took all the time, so other
addresses still waited 5 s, and a flood from 160 addresses displaced clients.

These are the slowest calls on new connections of a client with another key, in floods of 5 s on loopback. Both builds were flooded at the same time, at a load
average of about 130 on 22 cores, where calls on open connections took 0.3 to 0.8 s. With the new build no call failed.

| Flood of hellos | At 127.0.0.1, before | After | At 127.0.0.2, before | After |
|---|---|---|---|---|
| From 127.0.0.1: copies | 0.4 s | 0.4 s | 0.3 s | 0.4 s |
| All different, on up to 12,000 sockets | 4.8 s | 4.9 s | 4.0 s | 0.9 s |
| On 3,000, from one process | 2.2 s | 2.0 s | 2.2 s | 0.5 s |
| On 3,000, from four | 4.8 s | 2.0 s | 4.7 s | 0.4 s |
| In tiny records | 8.2 s | 8.6 s | 8.8 s | 0.5 s |
| From 8 other addresses that had shown a read-only key | 5.0 s | 0.7 s | 5.0 s | 0.9 s |
| From 160 such | 2.0 s | 1.1 s | 2.4 s | 1.2 s |
| From 80 such, one after another | 3.1 s | 1.2 s | 2.5 s | 1.3 s |
| From 160 such, in tiny records | 2.9 s | 1.3 s | 3.7 s | 1.3 s |
| From thousands that had shown none | 1.7 s | 0.4 s | 1.6 s | 2.6 s |
| From those and 127.0.0.1 | 4.2 s | 4.6 s | 3.4 s | 2.0 s |

**What is left is a known issue.** A client at the flood's own address waits as before. Until its handshake has been answered, it has sent nothing that the flood
could not send. So a server that cannot answer every hello must delay or refuse the client's as often as the flood's, in whatever order it serves them. Serving the
newest first would turn the delay into refusals. `known_issue_s1_a_flood_holds_up_no_client_at_its_own_address` shows it. All crowds share the second queue. And in
the last two rows connections came faster than the thread could accept them, so the kernel dropped some of everybody's, which are sent again after a second or more.

A client whose address has not yet shown a key is in the same line as a flood from many addresses, and is displaced as often. Of its calls, each from a new address,
31 of 56 failed as closed connections, and 35 of 60 at cc1b5db4. One handshake that gets through makes its address familiar.
`known_issue_s1_hellos_from_everywhere_displace_no_client_at_a_new_address` shows it.

**Queueing unfamiliar addresses in the kernel was tried** ([the patch](bug-S1-queue-unfamiliar.patch)), so that they would wait and not be displaced. A server of 256 MiB was flooded on loopback
for 8 s, from an address for each hello, at a load average of 70 to 100 on 32 cores. Each cell is 50 calls from new addresses, in each of two runs:

| Flood's sockets | Clients, as it is | With the patch | Median check of health, as it is | With the patch |
|---|---|---|---|---|
| 3,000 | all failed | none failed, median 4.6 s | 0.2 s | 4.5 to 4.6 s |
| 12,000 | all failed | none failed, median 4.7 s | 0.4 s | 4.7 s |

It was not kept. A check of health shows no key, so it waits behind the flood too, for longer than the chart's probe of readiness allows. The flood would then take every pod out of
the Service, also for familiar clients. Checks of health would need a port of their own. A token in the hello was not built: the kernel's queue could not see it, and other makers' clients could not send it.

**Keys at one address.** At the limit on connections, the server closed one from the address that had the most. So a read-only key could have the idle
connections of another key at its address closed. It now takes one from the pair of address and key that has the most. That was not
enough: a flood with an address for each connection never has the most, and closed a working client's instead. So a key with under half of an equal
share of the connections is now spared. Among those who share one key, such a flood still displaces the others.

**False replays.** A retry or a resumption has new random bytes, and the second hello after a `HelloRetryRequest` is not looked at. But a hello in records
of one byte has only one of them in its first 43 bytes, and was closed if that matched. The check now applies only if the first record holds them all.

**Hellos in 10,000 records** of one byte cost more to join than to answer, and were joined before they queued. So a flood of them delayed new connections
by 2.3 s even from addresses that had shown no key. A hello that is not in one record now waits for a turn first, and the delay was 0.23 s. The
test is `a_hello_in_many_records_is_not_parsed_before_its_turn`.

**Tests.** `hostile::strangers` in the tests of processes, the tests of strangers and of floods in `server/src/gateway/connections/tests.rs`, and that of `steering.rs`.

## Cost
A client's bytes now pass through a scanner that finds where headers end. Its time was not measured. A client with a wrong key and over 64
calls at once on one connection sees the later ones fail as a broken connection. Handshakes still take the time of the thread that accepts
connections, which does no searches. Remembering hellos takes up to about half a MiB.

Every handshake waits for at least two rounds of that thread's tasks. If more clients connect at one moment than strangers have places, from addresses that are
no crowds, some are turned away although their addresses have shown a key. The kernel can hold 4,096 more connections. The port is bound with `SO_REUSEPORT`, so
a program of the same user that asks for that can bind it too, though no other server can. The filter gives that program no connection, unless it binds
a narrower address than the server's, whose connections it then gets. Where the kernel refuses the filter, the server warns, a flood can displace the clients at its address,
and such a program gets a share of all connections.
