# A9: a replica that arrived during a search made it partial

**How it showed.** Simulator seed 9102406, at 663cd5a. Well after a fault's grace period, a search was partial and named no partition.
A server on its way had installed the snapshot of a new replica 3 ms after the search began.

**Cause.** The fix of [W9](bug-W9-admitted.md). A replica that loads a checkpoint has no forwarding pointers from before that moment,
so an older search that uses it is partial. But the check took in replicas that the search could not have used. While a search resolves
an overwrite, it takes in every replica on the server, and this one was a learner with no lease yet.

**Fix** (`search/src/forwarded_hit.rs`). A replica counts only once it has had a lease. Having one now would be the wrong test, since a
search may have read the replica just before it gave its lease up.

**Test.** `a_replica_that_arrives_during_a_search_makes_it_partial_only_if_it_could_be_read`, in `search/tests/searches/overwrites.rs`, fails
without the fix. With the fix applied to 663cd5a the seed passes, and its log differs only in two replies, which are now full.

**Cost.** One flag for each replica. No format changes. W9's cost remains for a search so long that a replica is both loaded and given its
first lease while it runs: that search may be partial, even if it does not need the replica.
