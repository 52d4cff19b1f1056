# Bug 1402: when time was short, the replies that stayed full were the poor ones

**Found by** an independent test of recall. Queries with [no style](bug-1401-1404-faint-rows.md) had a recall of 0.97 at a long deadline. In an overload only the quick ones were full, and they had 0.88.

**Cause.** Rungs were earned by means in which triggered searches, which scan and miss nothing, made up for the rest.

**Fix.** A trial notes whether the trigger raised its search from rung 0. The baseline's floor and its likeness go by the others alone, the *quick* ones.
And the more a search resembles the faint rows, the less they may miss at its rung, up to the fallback.

## Why the fallback

Searches for ten were recorded at every rung, on eight servers in one process, and rules were replayed on the records. Each cell has the misses, in %, of all 600 queries with no style, and then
the worst mean of the cheapest n, for any n from 30 on. That is what the worst deadline would leave full. Cost is that of ordinary queries on 1401's data, by [this model](spread-of-misses.md).

| Rule | Data of 1401 | 1402 | 1404 | Cost |
|---|---|---|---|---|
| As it was | 9.6; 25.7 | 6.2; 22.9 | 14.2; 26.9 | 443 |
| A floor of 4 | 4.4; 13.7 | 0.8; 8.5 | 6.2; 13.7 | 745 |
| And rung 6 from odds of 1 | 2.5; 6.9 | 0.5; 5.3 | 3.3; 8.0 | 1,000 |
| Rung 6 for every search | 2.4; 6.2 | 0.5; 5.3 | not run | 1,780 |
| Rung 6 from odds of 0.3, and 7 from 100 | 1.5; 5.7 | 0.2; 2.0 | 2.9; 7.7 | 1,065 |
| Rung 6 from 0.3, and 7 from 3 | 0.2; 2.3 | 0.2; 1.4 | 0.6; 5.3 | 1,143 |
| Rung 6 from 0.3, and 7 from 1 | 0.1; 1.5 | 0.2; 1.4 | 0.2; 3.3 | 1,201 |

The quickest searches at rung 6 are those whose check found nothing, and that includes those whose neighbours are all beyond its 64 cells. Only the fallback asks how many cells could hold a result.
The rule that was kept has no steps of its own. On these three it reaches rung 7 at odds of about 1, 5 and 2.

On real servers of a busy host, deadlines of 10, 15 and 25 ms left 17, 145 and 295 of 1,000 replies full, with 0.994 to 0.997. The first report's own deadlines left too few to judge.

**Cost.** In such a collection, searches that resemble faint rows scan much of it. On 1401's data that is about one ordinary search in six, and on 1404's most of those with a rare style.
Where a collection is too large for that, their replies are partial.

**What is left.** A search that looks just like a stored row takes the floor. On real servers 14 of 800 queries with a faint style did, and had 0.88, where all had 0.995.
A deadline that only those can meet still leaves poor replies full. Only a check of every search would end that, at the cost in the table's fourth row.
`known_issue_1402_...` shows it.

**Tests.** `triggered_searches_do_not_make_up_for_quick_ones`. In `faint_and_rare_styles_...` the quickest fifth of the queries with no style had 0.924, where all had 0.972. They now have 0.984.
The `hard` example prints the recall of each kind's quickest tenth.
