# 118: a drained server that returns empty lets an old disk in (open)

**Found by** an independent test of the fix of [117](bug-117-drained-notaries.md). 54b9b63d has it too.

**How it showed.** Of A, B and C, B was killed and A's disk was copied. D and E joined, C was drained while up, and an upsert and a delete were saved. Then all were killed.
A returned from the copy, B intact, and C empty at its old address. In 3 runs of 3, gets returned the deleted id and lacked the new one. New writes were saved, so the log forked.
Once D and E were up, they set their good replicas aside, and gets timed out at all five. In the one run that was watched for 45 s more, no group had a leader.

No answer was wrong without the rollback, if C stayed stopped, or if D and E started with the others.

**Cause,** inferred from those runs. A's old disk names B and C as its notaries. B knows nothing later, and C is excused since it is empty. So the wait for every server is a wait for B alone.
Only D and E could tell that the disk is old, and none of the three has heard of them.

**Leads for a fix.** Neither has been tried. To A, B and C this looks like a power cut from which one server returns empty, after which [the cluster is to serve](../docs/guarantees.md#an-old-disk-needs-a-witness).

- Wait there too, until an operator vouches for the disk. That gives up a row of that table: compare the second wait of [606](bug-606-five-waits.md).
- Wait for every `--join` address that the disk does not know. That helps only if the settings name the newcomers.

Until then, start no empty server at a drained one's address while a server that missed the drain is away.

**Test.** `test_a_drained_server_that_returns_empty_lets_no_old_disk_in` is expected to fail. It stops at the first old answer.
