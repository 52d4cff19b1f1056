# A3: under the dot product, every search was partial after a restart of all with one partition lost

**How it showed.** A collection that ranks by `dot` lost a partition's majority, and then every server restarted. From then on all of its
searches were partial and named that partition, however far from it they were. Promise 9 says that those far from it stay full.

**Cause.** Every server knows each partition's [longest vectors](long-vectors.md), which can win for any query. Those lists were only in RAM, and
came from a replica that was serving. A search that lacks a partition's list cannot rule that partition out (`search/src/gain.rs`).

**Fix** (`node/src/member/lost_lists.rs`). When a server sees that a partition takes no writes, it saves that partition's list in the file
`lost-lists`. It strikes the list out when the partition serves again. After a restart it asks every live server what that one last saw, and
uses all the lists that they saved, unless one of them last saw the partition serving.

A server that had not restarted could also be wrong. If it was cut off while a long vector was saved, and the partition was then lost, it kept
its old list for good. It now adds the lists of the others.

**What cannot be done.** If a partition's majority fails at the same moment as all the others and does not return, every search stays partial.
The others cannot tell that from a majority that outlived them and saved a long vector. A list that was saved earlier, or the surviving
replica's, would then give wrong full replies. For a like reason, no server knows of a long vector that was saved while it and all other live
servers were cut off from its partition, or down. Only refusing such writes would prevent that, and promise 8 forbids it.

**Tests.** `node/tests/scenarios/lost_lists.rs`, and `searches_far_from_a_lost_partition_stay_full_after_a_restart_of_all`.

**Cost.** Format 4: the file, and the message `LastSeen`. Only a cluster with a collection that ranks by `dot` has either. Each server writes the
file whenever such a partition is created, is lost or returns, and on a loss it asks every other for its list once.
