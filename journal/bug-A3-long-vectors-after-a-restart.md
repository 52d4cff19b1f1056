# A3: under the dot product, every search was partial after a restart of all with one partition lost

[Leases](leased-summaries.md) have since replaced all that this page describes. Under `dot`, a lost partition now makes every search partial.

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

**What is left, and why.** In each case a second run leaves the live servers with the same disks and the same messages, although the partition has saved a long vector
that none of them knows. They must reply alike in both, and a full reply would be wrong in the second. Each case has a `known_issue_a3_` test.

| Every search is partial | The run that looks the same |
|---|---|
| All fail at once, and a partition's majority does not return. | The majority outlives the others, and saves the vector. The surviving replica lacks it too. |
| All restart while a partition is lost, and a server that was up at the loss does not return. | The majority returns while only that server is up, and saves the vector. Then all three die. |
| All restart while a partition is lost, and a server that was down at the loss returns. | That server was cut off together with the majority, which saved the vector before all three died. |
| Most servers fail within ten seconds. | They are only cut off from the rest, and go on saving. |

Promise 8 wants the vector saved in each, since its partition has a majority, and promise 6 wants it found. So the partial reply is the only one that is right in both runs.
[W15](bug-W15-stale-long-vectors.md) has the runs in which the choice goes the other way, because they look like an ordinary loss.

Only the third pair could be told apart, if every server synced each list before a long vector was acknowledged. That would make such a write wait for every server's disk,
and would still be wrong if that one server had died a moment before the write. It was not built.

**Tests.** `node/tests/scenarios/lost_lists.rs`, and `searches_far_from_a_lost_partition_stay_full_after_a_restart_of_all`.

**Cost.** Format 4: the file, and the message `LastSeen`. Only a cluster with a collection that ranks by `dot` has either. Each server writes the
file whenever such a partition is created, is lost or returns, or a server comes or goes while it is lost. On a loss it asks every other for its lists.
For as long as the partition is lost, it sends a small question to one of them about ten times a second.

**Since then,** ffd48fd3 replaced the saved lists by [leased ones](leased-summaries.md), and removed `lost_lists.rs` and the tests above. The test is `every_search_is_partial_while_a_partition_is_lost_and_none_once_it_is_back`. The bug is open as part of [218](bug-218-distant-searches.md).
