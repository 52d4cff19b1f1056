# Bug 793: an import did not end while one server kept pausing

**Symptom.** One of five servers was stopped for 0.25 s in every 0.33 s. An import that takes 4 s had not left its last stage after 190 s. Nothing was lost.

**Cause.** The stage waited for every replica on a server that was up to answer searches. A server that is too slow gets no leases, so its replicas never do.

**Fix.** Once a majority of each partition has been seen to answer, the rest get 20 s and as long as writing took. That one rule replaces the two for servers that took no part, and for [large clusters](two-billion.md#what-144-servers-broke).
Not waiting at all would let the first searches share the disks with the copying.

**Test.** `an_import_ends_beside_a_server_that_keeps_pausing`.
