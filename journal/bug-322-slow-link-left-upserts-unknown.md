# Bug 322: an upsert on a slow link ended unknown

**Found by** an independent test of the clients. At 1 Mbit/s, Python's upsert of 900 vectors raised `UnknownOutcome`.

**Cause.** The client allowed a second more than the server's limit. But the server's time begins only once the request has arrived.

**Fix.** Both clients allow a write another second for each 16 KiB, which is half the slowest rate that a server accepts. Python still gives up on a server that answers no probe for the former time, as Rust does by its
probes and pings. Once a batch has been late, Python sends them one at a time.

**Rejected.** Timing from the last byte that the socket took: the kernel and any proxy take megabytes at once.

**Cost.** If one connection hangs while probes succeed, as behind a proxy with a frozen server, a batch of 3 MB ends unknown after three minutes, and not 8 s.

**Test.** `test_a_python_upsert_is_saved_over_a_slow_link`, which was an expected failure. Rust's allowance, and the sending of one batch at a time, have no test.
