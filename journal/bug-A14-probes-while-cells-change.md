# A14: a search probed at every visit while cells were changing, though no vector could move

*What this page leaves open was closed by [letting the baton go on](lease-rounds.md).*

**How it showed.** Seed 11005126 broke `Available` at e00af80. With no fault under way and 8 ms of network delay, a search made five visits, reached its
deadline of about 200 ms, and was partial. Two hand-offs were slow on the network, 76 and 54 ms. Each visit also waited for one round trip of probes
([W9](bug-W9-admitted.md)), 61 ms in all. Walks and reads took under 1 ms.

**Cause.** A baton keeps its readings of clocks, so later visits seldom probe. But a vector that is reassigned may be missed in its old home, and then only a
later reading shows that its new home has it. So a holder dropped the readings at each hand-off unless the layout was stable. This search ran in the phase
`Announced`, in which nothing is reassigned.

**Fix.** Readings are dropped only in the phases `Switched` and `Reassigning`. A view may be behind its server's replicas, so they are also dropped if any replica
there had switched to a later generation than the view's by the end of the walk. No format or message changes.

**Tests.** `a_change_of_cells_costs_no_probes_until_vectors_can_move` counts probes. `each_holder_probes_afresh_once_vectors_can_move_even_if_its_view_is_behind`
guards the other side. The seed passes, but that proves little, since fewer probes change its whole run.

**Cost.** The fix has none.

## What is left
In the two later phases each visit still takes a round trip, so a search there has less slack for slow messages. This is a cost of W9's fix, which brought the probes.

**How it showed.** Seed 12118666 broke `Available` at 6564c74, and was the only one of 20,000 to fail. With no fault under way and 8 ms of network delay, a search
with a deadline of 210 ms was partial after 204.75 ms, when its coordinator, server 3, stopped waiting. Every holder was in the phase `Reassigning`.

| Step | Took, ms | Ended at, ms |
|---|---|---|
| Hand-off to server 5 | 7.6 | 7.6 |
| A walk there, and probes | 12.8 | 20.5 |
| Hand-off to server 3 | 82.0 | 102.5 |
| A walk there, and probes | 12.5 | 114.9 |
| Hand-off to server 4 | 3.4 | 118.3 |
| Resolving overwrites there, and probes | 14.8 | 133.1 |
| The full result goes to server 3 | 77.2 | 210.2 |

Messages took 170 ms. The simulator lets one in fifty take up to ten times as long, and this search met two. Probes took 40 ms, of which 27 came after
readings had been dropped. Walks and reads took under 0.1 ms. The full result was 5.5 ms late, and had the same five hits as the partial reply.

No hedge was sent. One was due after about 102 ms without progress. Both walks reported progress, and the second put the hedge off to the deadline.

**How it showed as an error.** Seed 12302379 broke `Available` at 1ff4231, and was the only one of 3,500 more to fail. With no fault under way, 8 ms of network
delay and 16 ms of disk delay, a search with a deadline of 210 ms ended in "the deadline passed before the search began". Its coordinator, server 4, has a slow
clock, and stopped waiting after 213.3 ms. Every holder was in the phase `Reassigning`.

| Step | Took, ms | Ended at, ms |
|---|---|---|
| Hand-off to server 6 | 3.6 | 3.6 |
| A walk there, and probes | 7.7 | 11.3 |
| Server 6 queues the baton for itself | 4.8 | 16.1 |
| Hand-off to server 2 | 80.4 | 96.5 |
| A walk there, and probes | 8.6 | 105.1 |
| Hand-off to server 0 | 3.0 | 108.1 |
| A visit there, and probes | 13.4 | 121.5 |
| Hand-off to server 1 | 4.9 | 126.4 |
| Resolving overwrites there, and probes | 9.0 | 135.4 |
| Hand-off to server 2 | 8.0 | 143.4 |
| Resolving overwrites there, and probes | 12.0 | 155.4 |
| The full result goes to server 4 | 65.2 | 220.6 |

Messages took 170 ms, and again two were slow. The five visits took 51 ms, and each ended when the answer to a probe came. Of that, 43 ms came after readings had
been dropped. The full result was 7.3 ms late.

The reply was an error because the coordinator made no visit and heard of no hits. A holder reports them once the baton has used 45% of its deadline
([A12](bug-A12-hits-lost-by-waiting.md)), but the time that these messages took was not counted: at its last hand-off the baton claimed 168 ms left, and had 78.

This was a shadow search. Those are hedged only after 250 ms, and a real server gives them 2 s. A client's search may be hedged sooner, but its hits are reported
by the same rule, so it can end in the same error.

**Why it is open.** No fix was tried. To keep the readings in these phases would let a search miss a vector that has moved, and still be full.

**Tests.** `a_search_is_full_in_time_while_vectors_are_reassigned` runs seed 12118666, and `a_search_gives_no_error_while_vectors_are_reassigned` runs
seed 12302379. Both are expected to fail, and any other breach fails them outright.
A change to any message changes the whole run, so a seed may come to pass while the bug remains.

**Since then,** 2b4aaaba [tells by log indexes](moved-vectors.md) whether a search can have missed a moved vector. The tests are `a_change_of_cells_costs_no_probes` and
`a_search_waits_for_one_round_trip_of_probes_however_many_servers_it_visits`, and neither is expected to fail. The four tests above went with that commit and f875224b.
