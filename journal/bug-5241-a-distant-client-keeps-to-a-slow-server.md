# Bug 5241: a distant client kept to a slow server

**Found by** an independent test of speed. The Rust client was 60% of its deadline from all servers, and its path to one then slowed to 1.5 deadlines. In some runs 30 to 50% of its searches failed from then on.

**Cause.** A search is not overdue while the other servers take over half as long, which for such a client is always. So it ran into its deadline without counting against its server.
Had it counted, an ejection would have lasted at most 1.6 s, since late answers and slow probes readmit a server. A search cannot be hedged there either, as no time is left.

**Fix.** After a search has had no answer, the client times probes to its server beside probes to another (`client/src/distance.rs`). If two in a row take over 80% of that deadline and 1.3 times the other's,
the server is avoided until one does not. One slow probe may only have met a stall, and a stall of the client or of all servers slows both.

**Cost.** While a server's searches time out, up to ten more calls for routes a second.

**Test.** `a_distant_client_leaves_a_server_that_is_too_far_for_its_deadline_until_it_is_near_again`.
