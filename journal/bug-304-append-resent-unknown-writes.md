# Bug 304: `import --append` resent writes whose outcome was unknown

**Found by** an independent test of the clients, with a proxy that delayed the import's connection. The import sent rows twice and exited 0, which undid 98 saved deletes and
98 saved upserts of another client. With its requests delayed instead, 196 points that were deleted after it had exited came back.

**Cause.** It took an upsert for idempotent, and so treated `unknown` as `refused`. That holds only while nobody else writes the id, ever. The demo and the benchmark's bulk
writes had loops of their own with the same mistake, and several documents advised it.

**Fix.** All three call `trellis_client::resend_refused`, which stops at the first unknown outcome. The import then waits for its other batches, fails, and names the unknown ids.

**Rejected.** Reading the row back: an equal row may be from an earlier run, and an absent one may still come. Sessions that servers can fence would let the import go on,
but every directory would have to store them.

**Cost.** An append fails if a server dies while it has one of its batches. The benchmark still repeats, in its next bulk step, the writes that a trial left unknown.

**Tests.** `tests/test_append.py`, and `only_refusals_are_resent` in `crates/client/tests/failover`.
