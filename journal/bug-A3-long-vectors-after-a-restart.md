# A3: under the dot product, every search was partial after a restart of all with one partition lost

**How it showed.** A collection that ranks by `dot` lost a partition's majority, and then every server restarted. From then on all of its
searches were partial and named that partition, however far from it they were. Promise 9 says that those far from it stay full.

**Cause.** Every server knows each partition's [longest vectors](long-vectors.md), which can win for any query. Those lists were only in RAM, and
came from a replica that was serving. A search that lacks a partition's list cannot rule that partition out (`search/src/gain.rs`).

**Fix** (`node/src/member/lost_lists.rs`). When a server sees that a partition takes no writes, it saves that partition's list in the file
`lost-lists`. It strikes the list out when the partition serves again. After a restart it asks every live server what that one last saw, and
uses all the lists that they saved, unless one of them last saw the partition serving. [W15](bug-W15-stale-long-vectors.md) has the rule as it now is.

A server that had not restarted could also be wrong. If it was cut off while a long vector was saved, and the partition was then lost, it kept
its old list for good. It now adds the lists of the others.

**An attack** found three ways to a full reply that lacked a saved long vector. Each began with a server that had been cut off or paused.
- Its old list replaced the later one in the file of each server that restarted. Now a server saves and passes on every list that it uses.
- It asked the others only once, and so missed a return and a second loss of the partition. Now it keeps asking them in turn.
- If the others restarted as the partition was lost, all took its list, although a surviving replica had the vector. That replica's list is now added,
  but is not enough: since W15 such searches are partial.

By reading, a list cannot bring back a deleted id, since it holds only addresses, which the partition's own replicas check.

**What cannot be done.** If a partition's majority fails at the same moment as all the others and does not return, every search stays partial.
The others cannot tell that from a majority that outlived them and saved a long vector. A list that was saved earlier, or the surviving
replica's, would then give wrong full replies.

**What is left.** A server that was down at the loss last saw the partition serving, so if it returns only in a restart of all, every
search is partial. Both cases have a `known_issue_a3_` test. The wrong replies that remain are W15's.

**Tests.** `node/tests/scenarios/lost_lists.rs`, and `searches_far_from_a_lost_partition_stay_full_after_a_restart_of_all`.

**Cost.** Format 4: the file, and the message `LastSeen`. Only a cluster with a collection that ranks by `dot` has either. Each server writes the
file whenever such a partition is created, is lost or returns, or a server comes or goes while it is lost. On a loss it asks every other for its lists.
For as long as the partition is lost, it sends a small question to one of them about ten times a second.
