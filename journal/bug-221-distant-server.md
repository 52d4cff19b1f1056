# Bug 221: one server 12 ms away failed searches

**Found** in earlier testing, and listed with no script. In the simulator, with one of five servers 5 to 15 ms away, 145 of 20,221 searches through the others failed.

**Cause.** Such a server is too near to lose its leases. But a visit there takes four trips, with its probes, which is the whole deadline.

**Fix.** A peer is *distant* if its last three heartbeats took twice the nearest peer's round trip, and 6 ms more. Batons and probes avoid it, which left 42 failures.
A search that resolves an overwrite also waits at the leader rather than ask it, which left 4.
Drifting clocks then made healthy peers seem distant, which a test of pauses showed. With drift allowed for, 8 of 20,347 fail.

**Cost.** The other replicas take its searches. It may still lead, so writes, gets and searches among listed ids still wait for it, as do its own clients.

**Test.** `the_other_servers_searches_are_full_while_one_server_is_a_few_milliseconds_away`, which failed first. It was not run on real processes.
