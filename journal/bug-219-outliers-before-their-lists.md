# Bug 219: an outlier was acknowledged before any server listed it

**The problem.** A query that is only faintly like a new group of outliers finds it through its partition's list of far groups, or not at all
([the first part of this bug](bug-219-what-nothing-leads-to.md)). A replica revised that list in a pass every 100 ms, or later when background work was short of time. Until then, full replies
to such queries had a recall of 0.71.

## The fix
- A replica looks again at a slab as it applies an insert that could be listed: one that is far from its anchor, or whose anchor is far from the centroid and not yet on the list.
- If the list then differs, the entry is *held*, as one that changes the [longest vectors](leased-summaries.md) already was. The leader tells the servers that are up, and acknowledges on their receipts.
- A whole pass used to begin from an empty list, so no list could be made during one. It now replaces its findings slab by slab.

No message changed: 5b5237a6 already sends a receipt when one is asked for. A held write takes two more round trips.

## Options

| Option | Verdict |
|---|---|
| Hold a far insert until the next pass has ended | Not built. A pass is paid from the budget for background work, so a busy server would hold writes for seconds. |
| Append far inserts to the list, beside the survey's findings | Not built. It needs a second test of what is far, and of what is one group. |
| Lease the lists, as under `dot` | Not built. Every search would then need every partition, which promise 9 forbids under the other metrics. |
| Look at the slab at once, and wait for receipts | Kept. |

Without leases, a server that cannot be reached cannot be waited out. So the leader stops waiting for one that has owed a receipt for 200 ms, or that is much slower than the rest.
Such a server lacks the group until the message gets through.

## Cost
`cargo run -p trellis-graph --example survey -- 200 450`, with ten inserts and deletes between passes, three alternating runs of the development build on a busy host:

| | Before | After |
|---|---|---|
| A pass | 0.93 to 1.1 ms | 0.86 to 0.95 ms |
| At each insert, in the mean | not timed | 1.2 to 1.4 µs |

Those rows are Gaussian, so few are far. The share of held writes on real servers was not measured.

## What it uncovered
Holding changed when checkpoints fall in `a_rolled_back_volume_replaces_in_turn_the_replicas_that_do_not_fit_at_once`, which then filled its disk. That was an older bug.
A replica was let in if it fitted with a byte to spare, while files that had been set aside were about to go, and the log took the rest. It now waits unless a quarter of the reserve is left.

## Tests
`every_server_lists_each_outlier_when_it_is_acknowledged_though_one_is_some_way_off` and `a_server_that_hears_nothing_holds_up_one_outlier_...` fail without the hold.
`an_ordinary_insert_waits_for_no_list` guards the other side.
