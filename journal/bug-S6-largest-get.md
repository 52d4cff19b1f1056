# S6: the largest requests took a small server past its memory

**How it showed.** A read-only key asked over HTTP for 8,192 vectors of 1,024 dimensions, which is within the limits. A server of 256 MiB went from 77 to
264 MiB resident, and died of an allocation that failed under [its limit](attacks-on-the-limits.md#a-third-time). Once the JSON was printed in pieces,
a nearly full server still went from 204 MiB to 260 over HTTP, and to 266 over gRPC.

**Cause.** No request is counted as more than half of its budget, so that a small server can serve the largest. Nothing asked whether there was room for
the rest. And the 32 MiB of vectors were held twice, or as about 100 MiB of JSON.

**Fix.**
- A get holds its vectors once. A reply of over 262,144 floats is printed or encoded 16,384 at a time, as the client reads it (`server/src/gateway/pieces.rs`).
- A request that is about to allocate over 6 MiB first *claims* it (`Call::claim`): for its body, for parsing that, and for its work. A claim succeeds
  if the process, without its cache and with the other claims, would stay half its slack short of `--memory`. Otherwise free pages are released, and the
  request waits, and is then refused with `overloaded`. The error says what it needs and what there is.

Fetching in pieces too would let any server answer the largest get. But gRPC needs the reply's length first, and a partition that failed halfway could only
cut the reply short. The clients' own batches, an export's and an import's are too small to need a claim.

**What a review found.** A full server refused two kinds of modest request. A body of unknown length claimed 32 MiB as soon as it passed one, and now does so
when it passes six. The Python client got 1,000 vectors at a time, which is up to 16 MiB, and now gets about 4 MB. That costs a get of over 244 ids one more call.

**On real processes,** with vectors of 1,024 dimensions. These are peaks in MiB, with the cache, which grows to 16 MiB short of the budget.

| | 128 MiB, nearly empty | 256 MiB, full |
|---|---|---|
| The largest get, over gRPC or HTTP | served; from 37 to 79 | refused; 226 |
| Six of those at once | three served; 81 | refused; 220 |
| 100 searches with k = 1,000 at once; 60 pages of ids; 16 checks | 110 | 240 |
| An upsert of 31 MiB of JSON | served; 92 | refused; 226 |
| Two of each kind of large get and upsert, with 41 of the others | 114 | 234 |

Searches, pages and checks needed no change.

**Tests.** `the_largest_get_stays_within_the_budget_though_its_json_is_four_times_as_large`, `the_largest_get_holds_its_vectors_only_once`,
`the_largest_requests_are_refused_by_a_server_that_has_no_room_for_them`, `a_modest_upload_that_gives_no_length_needs_no_room_for_the_largest` and
`test_a_get_of_long_vectors_is_cut_into_batches_that_a_full_server_serves`.

## Cost
A batch that is within the limits is refused by a server that has no room for it, where it used to be served beyond `--memory`. The largest get needs 36 MiB to
spare, and the largest upsert about 80, or up to 145 as JSON with very short numbers. A large reply has no `Content-Length`. Its speed was not measured.
