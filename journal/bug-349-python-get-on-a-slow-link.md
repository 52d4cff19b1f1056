# Bug 349: Python's `get` timed out while its reply was arriving

**Found by** an independent test of the clients. At 1 Mbit/s, a get of 1,500 vectors of 384 raised `no server answered within 30 s`. 54b9b63d fails too.

**Cause.** `timeout` is the time that a call may go without getting anywhere, but a read took it for a deadline. It also fetched the same megabytes from two more servers, over the same link.

**Fix.** A get's time begins again whenever some of a reply arrives. While two replies are arriving, no third server is asked. The finder's get now ends after 86 s.

**A regression.** At first one arriving reply held the third server back, even if the second had sent nothing. An independent test of the fix put one server behind 40 KB/s and froze another: a get took 44 s, where it had taken 4.

**Rejected.** Asking no second server either: the slow link may be the first server's, and then another answers at once. Halving the batch after a timeout would multiply the wait for a dead cluster.

**Cost.** A reply that takes over 2 s is still fetched twice. A `scroll` keeps its deadline, since its caller chooses the size of the page.

**Tests.** `test_a_get_outlasts_its_timeout_while_its_reply_arrives`, which fails without the fix. Those after it check that a slow server is still overtaken, even beside a silent one, that no third copy is fetched while two arrive, and that a stalled reply still times out.
