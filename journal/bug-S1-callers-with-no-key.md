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
displaces it if it stays there while some hundreds of newer connections arrive. A client stays at each for about one round trip. A flood of hellos
from an address that has also shown a key can still fill the kernel's queue, and delay new connections, by 2.7 s in
[one trial](attacks-on-the-limits.md). That is a known issue. Queueing those hellos too would free other addresses, but would turn away most
new connections of the client that shares the flood's address, where now they only wait.

**Tests.** `hostile::strangers` in the tests of processes, and the tests of strangers in `server/src/connections/tests.rs`.

## Cost
A client's bytes now pass through a scanner that finds where headers end. Its time was not measured. A client with a wrong key and over 64
calls at once on one connection sees the later ones fail as a broken connection. Handshakes still take the time of the thread that accepts
connections, which does no searches.
