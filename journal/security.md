# TLS and API keys

## The problem
Anyone who could reach the port could read every vector, and could speak Raft, which servers believe. One port carries
HTTP, gRPC, Raft and batons, and each kind of connection ends up on a different thread.

## Choices
- **The listener shakes hands**, and then looks at the first byte inside TLS as it did outside. So no search thread signs
  anything for a stranger, and one function decides who is a peer. The session then moves to its thread: a search
  thread swaps its socket for a duplicate in its own runtime, and the control thread drives `rustls` itself.
- **A server is whoever has a certificate for `peer.trellis.internal`.** Checking the advertised host instead would fail
  behind address translation, and says nothing of a caller. Accepting whatever the authority has signed would make a
  server of every holder of a company's certificates. The price is that any server can pose as any other. They could lie
  to each other anyway.
- **Keys need TLS.** Without it a stranger could speak as a peer, and need no key. The client never sends one in the clear.
- **Rights are decided in one table, before a body is read**, and a call that is not in it needs a read-write key.
  "Every GET is a read" would have been wrong: the gRPC services do not look at the method. A stream of searches shows its key once.
- **`/healthz` and `/readyz` answer in the clear**, since load balancers ask them. `/metrics` names collections, and needs a key.
- **Silent connections give way.** The listener used to stop accepting when 4,096 had said nothing, which would have let a
  stranger keep peers out. Now [the slowest is closed](hostile-requests.md#sockets).
- **`ring`, not `aws-lc-rs`.** A release build of the first took 16 s of CPU, and of the second 77 s. `rustls` deprecates it,
  because it has no post-quantum key exchange. Changing means one function, and the features of three dependencies.

## What it costs
The servers' CPU for each search, in µs. Five servers of two threads shared 12 cores with `trellis bench run --rate 10k
--seconds 6`, over 300,000 vectors that were nearly all cached. The same cluster was restarted for each run, and the three
kinds took turns. The builds are 7eead41 and its parent. The host was shared, and searches have become cheaper since.

| | Searches alone | With the main job's writes |
|---|---|---|
| Before there was any TLS | 352, 349, 362 | 508, 523, 567 |
| Without TLS | 316, 326, 337 | 495, 493, 475 |
| With TLS and a key | 356, 359, 360 | 579, 562, 581 |

Without TLS nothing was added that could be measured; why the older build came out dearer was not looked into. TLS added
about 30 µs to a search, a tenth, and about 85 µs with writes, a sixth. The second figure is rough: those runs missed
deadlines, with and without TLS. An earlier round, which other work starved of cores, had means of 236, 242 and 250 for
searches alone. `scripts/measure --tls` measures the rated load.

## Dependencies
`scripts/test` runs `cargo deny` for licences, bans and sources. Advisories need the network. Run by hand against the
RustSec database of 21 August 2026, it found one, which `deny.toml` explains.

## Not done
- Keys and certificates are read only at the start. So [revoking one](bug-S4-certificates.md) takes a rolling restart.
- Connections for batons have no limit of their own, once they have named the cluster.
- The fuzzers run without TLS, and so does the fault audit unless it is given `-tls`.
- The commands of `docs/operations.md` were run in network namespaces, with stand-ins for `ssh` and `systemctl`. The unit's
  command ran as its user, but never under systemd's sandbox.

## Which messages have checksums

Every message between servers has one, and so do the rows that `trellis import` sends. The text of an import's errors, and the figures of usage that
`status` gathers, rely on TCP's.
