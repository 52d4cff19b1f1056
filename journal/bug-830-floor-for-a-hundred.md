# Bug 830: many searches for a hundred took a hard kind's effort away

**Found** while [trying more trials for a hundred results](marketplace-tail.md). A rare hard kind's recall *fell* as the trials grew. An import makes few, but steady traffic with that k makes up to 8,000.

**Cause.** What protected such a kind was that its bins had too few trials to be common. The [floor](spread-of-misses.md#the-rule) should take over from that, but among a hundred results a few bad misses hardly show.
So searches for ten had a floor of 4, while ordinary ones for a hundred in the same collection ended at rung 1 on average.

**Fix.** Where the floor for ten is rung 3 or 4, it holds for more results too.

| Recall of `scenes-with-objects/strong` at k = 100, in process, 500 queries | 1,000 trials, as after its import | 2,000 | 6,000 |
|---|---|---|---|
| Before | 0.964 | 0.951 | **0.940** |
| One rung under the floor for ten | 0.977 | 0.971 | 0.960 |
| **The fix** | 0.986 | 0.983 | 0.973 |

**Cost.** That collection's ordinary searches for a hundred take a fifth to a half more CPU. The stand-in's are as they were wherever its floor for ten is under 3. Taking over a lower floor too would have put them at rung 1 for 0, for nothing.

**Not mended.** `centres-and-parts/part` also falls with the trials, from 0.987 to 0.962, and its searches under a half rise from 1.4% to 4.4%. Taking over the floor for ten changes nothing for it.

**Test.** `a_floor_that_shows_hard_kinds_among_searches_for_ten_holds_for_more_results_too`.
