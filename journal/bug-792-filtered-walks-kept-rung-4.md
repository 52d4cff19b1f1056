# A filtered walk kept rung 4 where the same query without its filter fell back

**Found.** An independent check searched rows of three parts for one part, under a random filter of 30%. Full replies had recall 0.937 at k = 10, and 1.000 with no filter.

**Cause.** Only trials of filtered searches could raise a filtered one. What the stored rows' trials said of its signs, such as that none had been like it, was ignored.

**Fix.** A filtered walk takes at least the rung that its signs earn without a filter, for as many results as it passes.

**Test.** `a_filtered_walk_takes_no_less_than_it_would_without_its_filter`.
