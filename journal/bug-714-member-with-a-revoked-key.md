# 714: a drained machine that rejoined at once was a member with a revoked key

**Found by** an independent test of the fix of [707](bug-707-trusted-too-long.md), which caused it.

**How it showed.** A drained machine was emptied, and joined with the same certificate within five seconds. At its next restart it was refused, until the others had restarted too.

**Cause.** The revocation went by the members from before its wait.

**Fix.** That of [713](bug-713-drain-revokes-a-shared-key.md) reads them after it, so the new member keeps its key until it is drained again.

*Left:* each server counts the five seconds itself. After a join just as they end, some may refuse the member until they restart. A new certificate mends that.

**Test.** The finder's case was run again, and the member was ready after its restart.
`a_machine_that_joins_again_during_its_farewell_keeps_its_key` runs in virtual time, and fails if the members are those from before the wait.
