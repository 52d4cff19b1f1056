# 109: two old volumes that shared no partition lost saved writes

**Found by** an independent test of the admitted limits.

**How it showed.** Of four servers, P, Q and R had a partition. R was stopped, P's and N's volumes were snapshotted, and writes were saved. After a power cut
both volumes went back, and Q started last. R and N vouched for P, and the writes were gone.

**Cause.** The quorums for notarising and for vouching overlap in one server. Here that was N, which was old too. R knew nothing, since it had been down.

**Fix.** In format 8, a server logs which notaries have been down for half a second. If its log names any, a restart needs two of the others, or one that
takes part itself (`Probation::unconfirmed_notaries`).

**What is left.** If both snapshots are from before R stopped, and R heard of nothing later, the three disks are just what a power cut leaves. If Q never
returns from that, they must serve. If Q has later writes, they must not. No rule can do both. To always ask for a spare notary would close the hole, but four
or five servers would then wait after any power cut that one did not survive, and six after one that a zone did not. That is far more common, so it is left to
`require_witness`.

**Cost.** A server waits if one notary was down before a power cut, and a different one does not return from it, in a cluster so small that only one other is left.
A notary's going down or returning costs a sync.

**Tests.** `two_old_disks_that_knew_a_notary_to_be_away_do_not_vouch_for_each_other`, and `known_issue_109_*` for what is left.

**It caused [613](bug-613-stopped-in-turn.md),** whose fix narrowed the rule.

## A second reading

A reader who had not written the rule looked for runs that lose a write, and whose disks no power cut could have left.

**One was found.** A notary whose disk hung was up, and so was never logged as absent, but a power cut took all that it had heard. Snapshots from long after the hang lost writes. A notary whose disk is full, or has taken 2 s over a sync,
is now logged too. At first so was one that was merely slow for 2 s, and the added syncs made a large write to slow disks miss its deadline in the simulator. Test: `two_old_disks_that_knew_a_notarys_disk_to_hang_do_not_vouch_for_each_other`, seen to fail.

**The rest holds,** and so does 613's first row. Logging an absence moves a position, which the other disk saves. So of snapshots from either side of it, or of servers that were restarted one by one, the later shows the earlier to be old.
What remains is a set of disks that agree with each other, byte for byte as after a power cut or a stop of all.

**That is wider than a moment.** An idle server's position stands still, so the snapshots may be from hours before R stopped, if nothing was logged meanwhile. A position that moved every second would narrow that. It was not built, because
snapshots of an idle cluster that were taken a few seconds apart could then no longer be restored together: the last would call all others old.

## A spare witness by default

That no rule can tell the two runs apart shows only that one of them must wait, and a wait is allowed. So the list of absent notaries is gone, and one rule has replaced it:
**every write quorum needs two servers that vouch, or one that knows at first hand** (`Probation::doubted`). If none of those that could be the second is silent, none is waited for.

- **First hand means that the witness has heard this server take part since its own start.** The first trial asked only that the witness take part. But an old disk whose own position had not moved is admitted, and has still forgotten the others'.
- **Five notaries are too few.** With three of five saving, a restart needs four, and a zone has two. Counting deputies does not help, since three notaries alone are a write quorum. With six, of which four must save,
  writes and restarts both do without two. Clusters of eight or more now have six. Among seven, that would have stopped writes when three die.
- **Deputies set the limit of twelve.** A zone and one more server must be fewer than half of the others. Among thirteen they are exactly half, so one deputy of that zone is left out.
  Writes there may then wait if six servers die at once, three of them notaries.
- **A third notary that is down is now given up like any other.** It was kept for `rebuild_after_s`, so that a restart could do without any one of three. After a power cut none can, and keeping it only made the restart wait for it.

| After a power cut, these do not return | Served before | Served now |
|---|---|---|
| One server | from 4 servers | from 6 |
| Two | from 6 | from 8 |
| A zone of three | from 6 | from 12 |

Those are from `majorities.rs`, in virtual time, for 4 to 9, 12 to 19, and 40 servers. A write that a replica misses now waits for four syncs of six, where it was three of five. That was not timed.
For each new wait, `dilemmas.rs` stages the run in which going on would lose a write.

**What is left now** takes three or more old volumes, none with a marker. In one run the power fails, and Q never returns. In the other all start again from that moment, and save a write. Then all but Q go back to it, and Q stays down.
The servers that run have the same disks in both, and from six servers on the first must serve. More spares would only raise the number of volumes, since all that run may be old. Only waiting for every server helps, which is `require_witness`.
`test_old_disks_without_markers_do_not_vouch_for_each_other` is the second run.

**Option that lost:** no committees, and half of all servers for every such write. It is simpler, but among forty servers each would wait for twenty syncs.
