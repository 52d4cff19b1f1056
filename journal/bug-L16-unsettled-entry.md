# L16: a rollback undoes an entry that a search has seen (open)

**How it showed.** Seed 2168 of `a_volume_that_goes_back_and_forth_…` reported a stale replica. The check is right. A replica answers searches from all
that it has applied, settled or not. So a write can be seen and then be gone, which promise 3 forbids even if its outcome was unknown.

**Cause.** A leader sends an entry before its own log has it, so the follower that takes it knows only the position before. The leader syncs, commits
and applies the entry, and is cut off. Rolled back to that position, it is vouched for. The [vote guard](old-disks.md#an-entry-that-is-committed-but-not-settled)
saves the entry if the follower is there for the election, and not otherwise. An entry of the metadata takes effect when it is committed, so it is exposed in the same way.

**Fixes that were considered.** None has been built.

| Way | Price |
|---|---|
| The leader syncs before it sends | Every write waits for two syncs in a row. A follower that is rolled back to before an acknowledgement that the leader never saved is the same case, and is not covered. |
| A replica applies only what has witnesses or is on every disk | It closes both. It adds a round trip to every write, and a sync while a replica is down, and changes what the leases rest on. |
| The guard waits for a voter that has vouched, with no time-out | A server that dies just after another has restarted then keeps the partition down. |

**Test.** `known_issue_l16_what_a_search_has_seen_survives_a_rollback_although_it_had_not_settled`, which is expected to fail.
