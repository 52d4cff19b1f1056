# Bug 760: a late delete left members that a later merge then kept

**Problem.** The simulator's feed of versioned writes ended with a point that had a member too many. Its source had written `b` at version 4, deleted the point at 5, merged `a` at 6 and changed `c` at 7.
They arrived as 4, 7, 5, 6. The delete was older than the change, so it did not remove the point. And since the vector was still that of version 4, it did not clear the payload either. The merge then kept `b`.

**Fix.** A newer change shows that the point was brought back, whether or not that write has arrived. So a late delete always takes the members that are older than it (`Draft::delete_late`).
Until the upsert or merge comes, the point has its old vector and only the newer members.

**How it was found.** A change in the timing of writes gave one of the test's eight seeds this order. It takes four writes of one id in one of their orders, and an upsert in place of the merge hides it.
