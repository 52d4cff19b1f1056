# A14: a search probed at every visit while cells were changing, though no vector could move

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

**Cost.** The fix has none. In the two later phases each visit still takes a round trip, so a search there has less slack for slow messages.
