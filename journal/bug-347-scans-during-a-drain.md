# Bug 347: calls by filter were refused after restarts during a drain

**Found by** reading the code, and then shown on real servers.

**How it showed.** Three servers were drained and restarted in turn, while their copies were slow. With every server up, a count then gave 503, "partition 2 is out of reach".

**Cause.** A [scan of matches](bug-206-counts-beside-overwrites.md) needs a voter, since only a voter's log is sure to have the intent of each write that has begun. It took the placement's word for who votes.
As in [602](bug-602-replicas-hidden-by-a-drain.md), the placement gives up a draining server as soon as it is down, long before the successor votes.

By reasoning, the same mistake could give a wrong count. A successor may serve with no vote, while it waits for another's copy. If it lagged, it would not know of an overwrite under way, whose id would count twice.
We did not show that on real servers.

**Fix.** The caller asks the replicas that serve, but for those that are meant to have no vote. Each replica judges by its own membership whether it votes, and refuses if not. The scan then begins again with another.

**Cost.** A scan that meets such a successor selects its matches twice. After four failed tries every point is read, as before.

**Tests.** `test_calls_by_filter_are_served_through_a_rolling_restart_during_a_drain` and `a_replica_without_a_vote_cannot_tell_which_ids_are_moving`. Each failed without its part of the fix.
