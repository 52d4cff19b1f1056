# Bugs 2301 and 2302: the Rust client's named searches fail beside a slow server

**Found by** an independent test of clients under faults. With one server of three 40 ms away, 32% of searches with `using` timed out (2301). A client that started meanwhile failed all of them (2302). No search by the unnamed vector failed.

**Cause.** Such a search bypassed `ClientSearch`, and made one call in turn with a patience of twice the deadline. So it was never hedged, ejected no server, and kept a cut-off server's partial reply.
Before that, the client asked for the cluster's format within the search's deadline. That call waits for every live server's usage, so it was dropped each time, and never remembered.

**Fix.** Every search now runs in `ClientSearch`. A `Question` (`client/src/question.rs`) only knows how to ask one server: in a stream, or by a call.
The routes carry the format, so a client knows it once it has connected. With an older server it still asks for the status, but in a task that outlives the search.

**What was rejected.** Adding `using` to the stream's message. Servers of format 9 would ignore it and search by the wrong vector, so the calls would have had to stay as a second way.

**Python** has neither bug. All of its searches take one hedged path, and it does not ask for the format.

**Cost.** As for other searches, one in twenty may be sent twice.

**Tests.** Those of `client/tests/failover/named_vectors.rs`. The first two were the expected failures.
