# 118: a drained server that returns empty lets an old disk in

A [marker](marker.md) now closes what is left below, unless the marker is lost too.

**Found by** an independent test of the fix of [117](bug-117-drained-notaries.md). 54b9b63d has it too.

**How it showed.** Of A, B and C, B was killed and A's disk was copied. D and E joined, C was drained while up, and an upsert and a delete were saved. Then all were killed.
A returned from the copy, B intact, and C empty at its old address. In 3 runs of 3, gets returned the deleted id and lacked the new one. New writes were saved, so the log forked.
Once D and E were up, they set their good replicas aside, and gets timed out at all five. In the one run that was watched for 45 s more, no group had a leader.

No answer was wrong without the rollback, if C stayed stopped, or if D and E started with the others.

**Cause.** A's old disk names B and C as its notaries. B knows nothing later, and C is excused since it is empty. So the wait for every server is a wait for B alone.
Only D and E could tell that the disk is old, and none of the three has heard of them.

The fork then won for a second reason. It took the true metadata by gossip, followed its placements, and offered D and E new members. A server that was offered a later member discarded the one that it had, whoever offered it.

**No rule at the restart can help.** In a harmless run, the power fails at the moment of the copy, and C returns empty. A, B and C then have the same disks and hear the same as in the harmful one, and
[must serve](../docs/guarantees.md#an-old-disk-needs-a-witness). What was wrong came earlier: `trellis drain` said that C's disk was no longer needed, while it was the only witness that A and B would ask.

**Fix.**

1. A server that may have missed a join is *stale*. While there is one, a server is removed only if two others remain that every server knows, and that know all (`cluster/src/stale.rs`). If one of those goes back,
   the other's metadata names the newcomers. Otherwise the drain waits until the stale server returns or is drained, and `status` says so. The metadata records which servers are known to all, so a restart holds up no harmless drain.
2. An offer discards nothing. The resident replica introduces itself to the sender, and goes only when that expels it. A replica that gave the same serial to another server has another history. It expels nobody, and stops as forked.
   For that a membership names its last 32 removed members. Both logs are kept, since both may have saved writes, until an operator [chooses](../docs/recovery.md#two-histories).

**What failed.** At first the resident judged the membership in the offered checkpoint. That can be from before the fork, so D and E still lost their replicas.

**Not built.** To wait beside every emptied server would stop three servers after a power cut and one lost disk, which they are promised to survive. To wait for unknown `--join` addresses helps only if the settings
name the newcomers, and stops a cluster whose settings still name a removed server.

**What is left.**

- If C loses its disk with no finished drain, there are two bad disks, and the two runs above still cannot be told apart. A and B give old answers until D or E takes part.
- If the fork has also created a collection, the two sides ignore each other. The fork goes on answering, and only one side's `status` may say so.
- If B is drained while down and then started, that is [117](bug-117-drained-notaries.md).
- Until format 8 is finalized no drain waits, and only present members show another history.

**Cost.** The wait of such a drain. One change of the metadata after servers join. A server that missed its member's removal and is given a new one needs a second offer, which comes a tick to a second later.
Format 8 has two more fields and a command.

**Tests.** `node/tests/scenarios/turnover.rs`. Its two tests of a drain that must wait, and the one of the fork, were seen to fail. `known_issue_118_*` shows what is left. On real processes,
`test_a_drained_server_that_returns_empty_lets_no_old_disk_in` now empties C only if its drain has ended.
