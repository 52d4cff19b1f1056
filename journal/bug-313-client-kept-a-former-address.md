# Bug 313: the Rust client did not follow servers to new addresses

**Found by** an independent test of the Rust client. After three servers had moved, 3,522 of 3,522 calls failed. A server that froze and then moved was never used again.

**Cause.** The first server was always reached by the given URL, and the other given URLs were discarded. Separately, two probes of a former address each held it while they waited,
so it was never dropped, and its ejection passed to the new address, which nothing probed.

**Fix.** One rule, in `client/src/members.rs`: keep to a URL while it answers, and while any server has failed, ask who is at each given or advertised URL that is not in use.
A server starts afresh at a new URL, and a probe does not hold its server.

**Rejected.** Taking the advertised URL whenever it changes: behind a forwarded port only the given one works.

**Cost.** While a server is down, one connection to each spare URL in each period of the routes.

**What is left.** If every server moves at once and no given URL leads to any, the client cannot find them.

**Tests.** Three in `crates/client/tests/failover/recovery.rs`: a frozen server that moves, the loss of every server, and a given URL that dies.
