# Bug 1405: changing `target_recall` made searches exact

**Found by** an independent test of recall. After the target went from 0.95 to 0.99 and back, every search for a hundred took rung 10, and about half of them failed.

**Cause.** A trial stops at a miss that is negligible for its target, and takes the higher rungs to have it too. Under a higher target those unsearched rungs were refuted.
A lower target then multiplied the misses, and nothing divided them again.

**Fix.** A new target scales the misses in both directions, so each rung keeps its share of what is allowed, and a negligible miss stays so. That is only a guess at the new rungs.
So the evidence is *outdated*, [as after an upgrade](bug-1401-1404-faint-rows.md#saved-evidence): rows are tried again at the brisk pace, and replace it. A trial during which the target changed is dropped.
Dropping all evidence at once would have put every search at rung 7, which a large collection cannot finish.

**A sibling, only read.** A neighbour that was deleted during a trial was missed at every rung, and was excused only if it was recent. So mass deletes could refute rung 9.
Any neighbour that the fallback misses is now looked up. That has no test of its own, since it takes a delete between a scan and its replay.

**Cost.** After a change, searches take rung 4 or more until some hundred faint rows have been tried. Kinds that only clients had sent are learned again.

**Test.** `a_changed_target_costs_the_usual_effort_until_rows_have_been_tried_again`.
