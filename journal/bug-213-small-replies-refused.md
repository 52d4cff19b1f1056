# Bug 213: small replies were refused as having over 8 MiB of payloads

**Found by** an independent test of searches. With payloads of 30 KB, a page of ten hits after 300 got 413, as did groups and long ids with no payloads.

**Cause.** Every candidate's payload was fetched in one read, which had the reply's limit.

**Fix.** A `Collector` drops the candidates that it can without their payloads. The rest are fetched 120 at a time, and cut down to what the reply shows. Only that counts against the limit.

**Cost.** A search for over 120 large payloads makes several reads in turn. That was not measured.

**Test.** `only_the_payloads_in_a_reply_count_against_its_limit`, in `crates/trellis/tests/processes/hostile/payloads.rs`.
