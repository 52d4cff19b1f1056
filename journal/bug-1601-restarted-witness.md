# 1601: one restart of any witness stranded a returning server

**Found by** an independent test of replication and storage.

**How it showed.** Of four or five servers, A was away. A bystander W had a rolling restart, or a pause of 2 s. B then died, and A returned. A waited for B, although all others were up.

**Cause.** B and W together are a write quorum of A's. W had restarted since it last heard A, so its own disk might be old, and its word needed a [spare](bug-109-two-old-disks.md). Only B could be that.

**The run to rule out.** A returns for a moment, and reaches only B and W. They save its position, and writes are saved. Then B dies, and the volumes of A and W both go back. A receipt does not move
W's own position, so nobody notices that W has gone back.

**Fix.** Make it move. From format 10, a server that drops a dead server from its committee also *embargoes* it there, if it knows that server's position at first hand. It gives an embargoed server no receipt.
The embargo is lifted by the usual change in two steps, which takes the server back anyway. After a restart, an embargo counts as first-hand knowledge (`Notaries::embargoes`).

**The argument.** Let only the disks of A and W be old. W's disk has an embargo on A, in each committee that it names.

1. When W logged the embargo, it knew every position of A's that it had ever given a receipt for: it had heard A run in that boot, or had an embargo that counted. Claims are saved with the same batch or an earlier one.
2. W has given A no receipt since, unless a record that lifts the embargo was notarised first.
3. An embargo counts only if a quorum *without A* has vouched for W's disk. Those disks are sound, so W's has every notarised record, and there is none that lifts the embargo.

So W's word on A is as good as if it had kept running. A wake from a pause is a restart, so the same holds for a snapshot with memory.

Step 1 has one trap. W may start from the middle of a change that lifted the embargo, having forgotten its end and the receipts after it. If it then gave that change up, the embargo would be back.
So a change that is given up leaves the embargo void: it still withholds receipts, and proves nothing. The same goes for an embargo that did not count at the start.

**Rejected.**

| Option | Why |
|---|---|
| Count W if it had any position notarised after its last receipt, as the report proposed | Its old disk says just that, and knows nothing of later receipts. Something must hold them back. |
| Count W once every other server has passed on A's position since W's restart | It needs no format, but is unsound. A may keep W's forgotten receipt, and get B's after B has spoken. |
| Embargo a server as soon as it is down | Two servers that were cut off in turn would each need the other's receipt to lift their embargoes. A server that has been dropped is needed for no quorum. |

**Cost.** A server that returns after it was dropped gets each witness's receipts a round of notarising later, and none from one that cannot change its committee.

**What is left.** Among four or five servers, W may crash or be paused before it has dropped A: with A, or within 10 s if A fell silent. It then stays second-hand until A returns.

**Tests.** `consensus/src/tests/embargoes.rs`, and the planted bug `receipt-despite-an-embargo`. No test stages the trap in step 1.
