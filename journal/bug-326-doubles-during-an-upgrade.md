# 326: during an upgrade, old and new servers read a double differently

**Found by** an independent test of the fix of [302](bug-302-numbers-compared-inexactly.md), which caused it.

**How it showed.** With one or two of three servers upgraded from 54b9b63d, a delete by a filter that matched nothing removed 18 to 33 of 300 points, in 3 of 6 runs. Counts and searches by a double missed up to 7% of points.

**Cause.** The called server reads the filter, and a replica reads the payload. Two old servers misread a long double alike, and two new ones read it rightly, but one of each disagree.

**Fix.** `crates/filter/src/rounding.rs` repeats the old mistake. Until the upgrade is finalized, a new server sends the filter that an old one would have made. An exact set of keys is marked, as one that lists large
integers is. A new replica reads an unmarked set as all the doubles that an old one would find in it, and passes it on unchanged.

**Rejected.** Refusing such filters during an upgrade: any range on `time.time()` has such a bound. A rule in the called server alone cannot help an old server's filter on a new replica.

**Cost.** 302 is fixed only once format 8 is finalized. A numeric condition takes one more span in a baton. During an upgrade each hop formats about a dozen doubles for each bound, which was not timed.
The mistake is repeated for a double's shortest spelling, which is what JSON libraries write. A payload with further digits may still be read one step apart during an upgrade.

**Test.** `a_number_equals_itself_on_old_and_new_replicas_during_an_upgrade`.
