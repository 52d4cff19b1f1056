# 102: one rolled-back follower forked the log

**Found by** an independent review of what Trellis assumes of its libraries.

**How it showed.** A cut-off leader's volume was snapshotted with uncommitted entries. It then acknowledged its successor's entries, and was restored.
It had lost nothing that was notarised, so it was rightly admitted. Then it committed its stale entries, and `status` reported two histories.
No wrong reply was seen.

**Cause.** Raft assumes that a follower never forgets. The leader put what the follower had once matched in a read's heartbeat as the commit index, and
`raft` adopts that without comparing terms. The leader did forget a follower's progress, but only if its log was *shorter*, and this one was longer.

**Fix.** A Raft heartbeat's commit index is ignored: followers learn commits with their terms. A leader forgets what a follower acknowledged whenever that
follower's boot changes, which replaces the rule about short logs.

**What failed.** At first a restarted follower got a needless snapshot. With its progress forgotten, its heartbeat's applied index, which is low while
it replays, looked like news, and set the leader back beyond its tail. A probe of a later entry is now left to finish.

**Cost.** One probe after each restart of a follower.

**Tests.** `a_follower_that_goes_back_to_uncommitted_entries_commits_none_of_them`, and for the snapshot
`a_follower_gets_a_snapshot_only_when_the_tail_has_left_it_behind`.
