# Bug 308: a Qdrant hit mixed two versions of a point

**Found by** an independent test of the clients. While ten points were overwritten, 713 of 3,000 replies `with_vector` paired an old score and payload with a newer vector.

**Cause.** The vectors were read after the search, and only a deletion in between was noticed.

**Fix.** The score, the vector and the payload all come from that later read. The search is made again if the point has moved beyond the last hit, or if there is a filter and its payload has changed.
Overwriting and clearing a payload became atomic with [bug 303](bug-303-write-by-filter-destroyed-newer-upsert.md).

**Rejected.** Searching again after any change: a busy point would fail searches that have a right answer.

**Cost.** One more exact distance for each hit. After 16 searches whose hits did not last, the call gets 503.

**Test.** `test_a_qdrant_hit_has_the_vector_and_the_payload_of_one_upsert`.
