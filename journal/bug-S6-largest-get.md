# S6: one get killed a small server

**How it showed.** A read-only key asked over HTTP for 8,192 vectors of 1,024 dimensions, which is within the limits. A server of 256 MiB went from 77 to
264 MiB resident, and died of an allocation that failed under [its limit](attacks-on-the-limits.md#a-third-time).

**Cause.** No request is counted as more than half of its budget, so that a small server can serve the largest. The 32 MiB of vectors became about 100 MiB of
JSON, in one buffer that grew by doubling.

**Fix.** A reply of over 262,144 floats is printed 16,384 at a time, as the client reads it (`server/src/api/http/pieces.rs`). The same gets now peak at 158 MiB.

**Test.** `the_largest_get_stays_within_the_budget_though_its_json_is_four_times_as_large`.

**What is left.** The vectors and one copy still take 64 MiB. A nearly full server went from 204 MiB to 260 over HTTP and 266 over gRPC, and lived. Refusing
such a get would break the promise that a batch of 32 MiB works, so it would have to be fetched in pieces too. That was not tried. **It is a known issue.**

## Cost
Such a reply has no `Content-Length`. Its speed was not measured.
