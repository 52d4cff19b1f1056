# A3: under the dot product, every search is partial after a restart of all with one partition lost (open)

**How it shows.** A collection that ranks by `dot` loses a partition's majority, and then every server restarts. From then on all of its
searches are partial and name that partition, however far from it they are. Promise 9 says that those far from it stay full.

**Cause.** Every server knows each partition's [longest vectors](long-vectors.md), which can win for any query. Those lists are only in RAM, and
come from a replica that is serving. A search that lacks a partition's list cannot rule that partition out (`search/src/gain.rs`).

**Why it is open.** No fix was tried. To ignore the missing list would give wrong full replies, so the lists would have to be saved on every
server's disk, which is a new format.

**Test.** `known_issue_a3_searches_far_from_a_lost_partition_stay_full_after_a_restart_of_all`.
