# Bug 312: the Rust client stayed with a cut-off zone

**Found by** an independent test of the Rust client. Connected through three cut-off servers of seven, it got a partial reply or a refusal for all of 3,155 calls.

**Cause.** The zone's routes marked the majority down. The client then asked three usable servers for a second opinion, and they were the zone again.

**Fix.** After a reply with no majority, the client asks only servers that no reply has shown as up, and first those that have not failed it. It does so as it connects, too.
Such a reply changes nothing about a known server that has been neither asked nor seen to fail. The servers are also refreshed while every collection's routes give errors.

**Rejected.** Never marking a server down from such a reply: in a cluster of two, a write to a frozen server would wait out its time.

**Cost.** Connecting to a cluster that has no majority can take two more time-outs for routes.

**Tests.** The two tests of zones in `crates/client/tests/failover/recovery.rs`.
