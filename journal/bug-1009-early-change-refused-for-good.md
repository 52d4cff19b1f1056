# Bug 1009: a change that came early was refused as if for good

**Found by** an independent test of the write path.

**Symptom.** `seller` was a string, and became an object at version 3. `seller.banned` at 4 came first, and got `invalid_argument`, so the consumer dropped it.

**Cause.** The change was judged against a value that a late write would have replaced.

**Fix.** A versioned set replaces whatever is in its way, because [the JSON is worked out from the writes](stamps-as-a-tree.md). A change without a version is still refused there.

**Tests.** `test_a_removal_makes_nothing_and_an_early_change_is_made` fails on fcdde5a4.

**Cost.** A versioned change whose path runs into a list by mistake now replaces that list.
