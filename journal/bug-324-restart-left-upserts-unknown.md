# Bug 324: a rolling restart left large upserts unknown

**Found by** independent tests of the clients. A server that got SIGTERM exited without answering a large write.

**Cause.** It stopped after 5 s, though a write may take 25. And it waited only for writes that the node held, and not for those that were still arriving or being answered.

**Fix.** It waits up to 26 s for writes, and still 5 s to hand its leaderships over. The API tells the node whether any write is open, from its headers to the end of its reply. One that arrives too late is refused,
and so can go elsewhere.

**Rejected.** Letting the API outlive the node: it would go on taking searches after the leases had been given back.

**Cost.** A slow writer can delay a stop by 26 s. The unit for systemd and Kubernetes allow 30.

**What is left.** An upload that outlasts that, or begins just as the server exits, is unknown. A call of several steps, such as a delete by filter, is refused at its next step.

**Tests.** `a_server_that_is_stopped_finishes_a_write_that_takes_long` in the simulator, and `test_a_stopping_server_refuses_a_write_that_is_still_arriving`.
