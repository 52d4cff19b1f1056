# 117: notaries that were drained while cut off vouched for an old disk

**Found by** an independent test of the fix of [607](bug-607-dead-notaries.md). 54b9b63d has it too.

**How it showed.** Three of P's notaries and a partition's third replica were cut off. The three were drained, and P and Q saved writes. P's volume went back, and started on the far side of the cut. A full search returned a deleted id, and the partition forked.

**Cause.** A committee was retired with no quorum if the rest of it had been removed. But neither the removed servers nor the old disk knew of the removal.

**Fix.** Such a change must now be saved by every server that remains (`Notaries::name_heirs`). That alone would not do, since a disk that its notaries have vouched for leaps past what other witnesses know. So the change itself leaps by 256 boots.
Every remaining server then refuses the old disk, and tells it so at their first meeting.

**What cannot be had.** Until that meeting, the old disk and the drained servers see just a cluster whose other servers are down. If they hold two of a partition's former replicas, they answer from them.
The remaining servers cannot tell that from drained servers that are dead, beside which they must go on. So a server that is drained while down must stay stopped.

**Cost.** A server that has lost its quorum to drains waits for every other server, as its restart already did.

**Test.** `notaries_that_do_not_know_of_their_removal_let_no_old_disk_back_into_the_cluster`, seen to fail, and `known_issue_117_*` for what is left.

## No committee is retired without a quorum

The fix above was too weak. In virtual time the far side did not only answer: both sides acknowledged writes. And "cannot be had" showed only that the remaining servers must wait.

So the heirs and the far leap are gone. A committee is retired by a write quorum, removed notaries included, or by an operator's word. A drain now ends only once every running server has said that it has a quorum without the draining ones.

**Wrong first try.** Servers reported the notaries that they needed. Seven cut-off servers were then drained and removed before the first report had changed. Now they report those that they can spare, so a late report holds the drain up.

**Cost.** Draining over half of a server's peers while they are out of reach needs `trellis end-wait`. A server that is down reports nothing. If most of its notaries are drained meanwhile, it needs that command after its return,
before it can save a write that a replica misses. `status` says so.

**Tests.** `nothing_is_saved_that_an_old_disk_among_removed_servers_would_lack`, and `drains_of_most_of_a_servers_notaries_wait_*`.
