# Bug 5431: beside a lost partition, sparse searches hid points whose payloads had changed

**Found by** an independent test of [the fix of 1206](bug-1104-1206-sparse-searches-are-counts.md).

**Symptom.** With 8 of 16 partitions lost, the others stored 73 matches, each of which had had one `set` long before. Dense searches found all, and a sparse search 32.

**Cause.** A scan does not know its candidates' revisions. `judge` (`server/src/reads/places.rs`) could not tell whether an amended record had taken effect, so it left every one to its directory, which could be lost.

**Fix.** Each replica lists the amendments that it has applied and not seen settle (`store/src/amendments.rs`). A record with none is shown, since no replica can answer with an older one.
A checkpoint counts as an amendment of every point. Leaders announce when an amendment has settled, as they do for overwrites, because followers would not otherwise learn it while a voter is down.

**Not chosen.** Showing every amended record would let a later search, at another replica, show the older payload.

**Cost.** The announcements, which were not measured.

**Still open.** A follower that restarts while a voter is down does not know that its log has settled until the next announcement. Until then its amended points need their directories, as before.
This is from reading the code, and has no test.

**Tests.** `test_a_sparse_search_beside_a_lost_partition_has_the_others_hits` now changes half of the payloads, and also asks for every match. `amendments.rs` tests what is held back.
