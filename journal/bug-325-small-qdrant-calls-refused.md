# Bug 325: small calls to Qdrant's API got 413

**Found by** an independent test, which left no script. Reading the code led to four such calls: retrieving ids without their payloads, retrieving many ids of long vectors, a query for one
member of large payloads, and setting a key of 300 points.

**Cause.** They were made of Trellis's own gets and searches, whose limits count whole points, and for vectors the number of ids asked for.

**Fix.** Each call passes its `Selection` down. The rest of a point is dropped as it is read, and a get that is too large is made in parts. A query with a filter and vectors
first still kept whole payloads, to see that none had changed. Now its get puts the filter to each point, before that is trimmed.

**Cost.** Such a get is begun twice. That was not measured.

**Test.** `what_a_call_to_qdrants_api_does_not_return_cannot_make_it_too_large`, in `crates/trellis/tests/processes/hostile/payloads.rs`.
