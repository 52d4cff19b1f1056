# A filtered walk kept rung 4 where the same query without its filter fell back

**Found.** An independent check searched rows of three parts for one part, under a random filter of 30%. Full replies had recall 0.937 at k = 10, and 1.000 with no filter.

**Cause.** Only trials of filtered searches could raise a filtered one. What the stored rows' trials said of its signs, such as that none had been like it, was ignored.

**Fix.** A filtered walk takes at least the rung that its signs earn without a filter, for as many results as it passes.

**Test.** `a_filtered_walk_takes_no_less_than_it_would_without_its_filter`.

| In process, on 400 such queries at k = 10 | 50% | 30% | 10% |
|---|---|---|---|
| Recall before | 0.939 | 0.951 | |
| After | 1.000 | 0.998 | 0.996 |

**Cost.** The 1M stand-in's ordinary queries at 10% and 20% end at rungs 4.7 and 4.9 on average, not 4. At 50% and 80% they score 3,000 to 3,600 codes at k = 100, and 4,000 with no filter.
