# 613: servers that stopped in turn waited for the last

**Found by** an independent test of the fix of [109](bug-109-two-old-disks.md).

**How it showed.** Four, six or nine servers were stopped a second apart, and all but the last were started. They stayed unready.

**Cause.** Each had logged the earlier ones as absent, and so wanted two of the later ones. The last but one had only the last.

**Fix.** A server logs a notary as absent only if it goes on without it: it is not leaving, and a write quorum is up (`Notaries::revise`). And one notary's word is enough
if that notary takes part itself (`Probation::unconfirmed_notaries`). So the last to stop begin, and confirm the earlier ones.

That replaces "a notary that is still in the boot that the disk knew", which had a hole. A waiting disk goes on saving its peers' boots, so after a second restart it took
the other old disk for one that had run all along.

**Runs that cannot be told apart.** Of four servers, R stops first. In each pair, P, N and R start with the same disks, and Q is silent.

| Harmless | Harmful | Choice |
|---|---|---|
| P and N stop in turn, or in good order. Q dies. | The same, but P's and N's volumes are snapshotted, they start again, writes are saved with Q, and both go back. | Serve. The first is a shutdown and one dead server. |
| P and N crash together while they work with Q, and Q dies. | Their volumes are snapshotted instead, writes are saved with Q, and both go back. This is 109. | Wait. The first takes an outage, a crash of two more servers before either notices, and the death of a fourth. |

**What failed.** To log every further notary as absent at once, after the first, left five servers waiting when they fell silent a second apart. A partner's silence is
noticed sooner than another server's, and the half second before a notary is logged covers that difference.

**Cost.** The first row's harmful run goes unnoticed, as it did in 54b9b63d.

**Tests.** `it_serves_without_the_last_of_servers_that_ended_in_turn` and the two after it in `majorities.rs`, the second restart in
`two_old_disks_that_knew_a_notary_to_be_away_do_not_vouch_for_each_other`, and on real processes `test_servers_that_stopped_in_turn_do_without_the_last`.
