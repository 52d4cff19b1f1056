# L16: a rollback undid an entry that a search had seen

**How it showed.** Seed 2168 of `a_volume_that_goes_back_and_forth_…` reported a stale replica. The check was right. A replica answers searches from all
that it has applied, settled or not. So a write could be seen and then be gone, which promise 3 forbids even if its outcome was unknown.

**Cause.** An entry was applied once a majority had it, and got its witnesses only afterwards. A leader sends an entry before its own log has it, so the
follower knows only the position before. The leader syncs, commits and applies the entry, and is cut off. Rolled back to that position, it is vouched for.
The same goes for a follower, if the leader loses power before it has saved the position in the ack. The
[vote guard](old-disks.md#an-entry-that-is-committed-but-not-settled) saves the entry only if its other holder is there for the election.

## The fix
**A leader commits an entry only once it is on every voter's disk, or has witnesses** (`consensus/src/group/commit.rs`). All that a client can see follows
from the commit index: searches, gets, the metadata, checkpoints and snapshots. So one rule covers them all, and leases and followers are unchanged.

- Raft's group commit, with no groups, gives the first case. It needs no further message.
- For the second, the leader saves its followers' positions, and a follower that has the entry saves the leader's. That is the rule for settling, so
  [L1's argument](bug-L1-old-disk.md#the-fix) holds for it.
- The leader seeks witnesses at once if the voter that lacks the entry is silent or has no grant from it, and otherwise at the next tick.
- The request is the old `Witness` message, whose number any build repeats. It carries a token of the boot and term, since an entry that is not committed
  may be replaced. So no format changes, and the fix works during an upgrade wherever a new build leads.
- Settling still has its own round. Only that one saves the commit index, by which a fork is noticed, and asks outside witnesses.

| Other ways | Why not |
|---|---|
| The leader syncs before it sends | It does not cover a follower that is rolled back. |
| A replica applies only what has settled | Settling waits for replicas to apply, and a restarted one would not know how far it may go. |
| The guard waits for a voter that has vouched, with no time-out | A server that dies just after another has restarted then keeps the partition down. |

## What else had to change
- **Two voters that gain a third.** An entry behind the promotion could be committed with it, as being on every disk, while the new voter lacked it.
  A group of two now takes no entry while a change of membership is under way.
- **A stalled disk kept its lease up to 0.2 s longer**, since lag was measured by what had been applied. The tick for which a commit waits now counts
  as lag, and a leader whose disk lags stops asking for grants.
- **Nothing is committed without the leader's disk.** If a follower's disk is nearly full, a stopped leader does not count as slow, and was never
  replaced. That had already stopped writes, and now stopped the metadata too. Such a leader hands over after 3 s, or after 0.2 s if its own disk is nearly full.
- **A follower that is behind is no longer asked to be a witness.** Each request cost it a page, and a full one lost the room that it needed to catch up.

## Tests
- `what_a_search_has_seen_survives_a_rollback_of_the_leader_…` and `…_of_a_follower_…` cut the leader off at every millisecond of a write, in the oldest and the newest format.
- `a_collection_that_a_server_has_listed_survives_a_rollback_although_it_was_not_acknowledged` does so for the metadata.
- `no_entry_follows_the_promotion_of_a_third_voter_until_that_is_applied`
- `a_leader_whose_disk_has_stopped_hands_over_although_its_followers_have_nearly_full_disks`

Each fails without its part of the fix. Two tests described the old rule, and were replaced.

| Test | Now |
|---|---|
| `with_a_voter_down_a_write_waits_for_one_more_sync_and_no_more_round_trips` | It asserts the new cost, as exactly. |
| `an_entry_is_seen_to_settle_while_the_leadership_is_being_handed_over` | A slow link, and not a slow disk, makes one voter the last to apply. The checks and their times are the same. |

With the fix, seeds 2000 to 2999 of the random tests in `consensus` passed, as did seeds 50,000 to 51,499 of those that roll a volume back, and 600 fresh
seeds of the simulator. Its first 40 seeds no longer catch the planted bug `follower-acks-early`, so that patch now names the test of a follower's rollback.

## Trying to break it
**One new bug.** A leader whose disk had stopped, beside a follower with a nearly full disk, never handed over once it had proposed a change of
membership. It waited for a successor to apply that change, which could no longer be committed. It now asks only that the successor has applied what is
committed. The test is `a_leader_whose_disk_has_stopped_hands_over_although_a_change_of_membership_is_under_way`.
That mend held in 600 seeds of `groups_go_on_committing_when_a_disk_stops_amid_swaps_beside_nearly_full_ones`.

Three more tests found nothing: a witness's reply from an earlier term, a lost request for a witness, and a server or disk that stops for good in the
middle of a swap (1,500 seeds). Nor did twelve parts of the audit, among them the upgrade from e9ff9b4 and those with hung disks, rollbacks and revivals.
Real servers also lost no write while a cluster grew from one to three, or was upgraded with one of three dead.

## Cost
These are in virtual time, with 1 ms for a message and 2 ms for a sync.

- **With all voters up** an entry takes as many messages and syncs as before. But its commit waits for the slowest of three disks, where it used to wait for the
  second, so that wait no longer overlaps the round trip that settles it. If a tick comes meanwhile, witnesses are sought too.
- **With a voter down, behind or without a lease,** each entry takes one more round trip and one more sync on two servers: 12 ms where it took 8.
  So does a new leader's first entry. On real servers and a busy host, a write then took about 4 ms longer.
- Slow disks feel that sync. If the leader's syncs begin to take 0.6 s, the slowest write takes 2.2 s, where it took 1.2 s. At 0.7 s it takes 2.1 s,
  as it did. Both have since been [shortened](read-leases.md#recalling-a-grant). If all three disks take 0.25 s or more, about a sixth fewer writes are saved.
- When a voter fails, the entry that is under way is committed up to 0.1 s later. Writes resume as soon as before, since they wait for its lease.
- The metadata, like a partition, now waits for a leader with a stalled disk to be replaced.
- A group of two voters holds back entries for a round trip and a sync at each change of membership.
- A leader of an older build still commits early.

[On real servers and an idle host](runs-to-d7f54cc.md#witnesses-before-a-commit-and-the-hold-for-long-vectors), the median write of ten points went from 15 ms to 16, and with a server down from 18 to 25.
