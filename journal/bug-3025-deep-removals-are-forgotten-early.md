# Bug 3025: removals of deep paths are forgotten before there are 3,000

**Open. Found by** an independent test of versions. fcdde5a4 refused these removals as `too_large`.

**Symptom.** After 2,000 removals of paths of six names, a late change of the price was stale, and so was lost. The manual promises 3,000. Paths of two names do no harm.

**Cause.** Each name on a path takes about 16 bytes of [the stamps' 192 KiB](stamps-as-a-tree.md). When those are full, the oldest stamps are folded, however few removals there are.

**Test.** `test_a_late_change_is_made_after_2000_removals_of_deep_paths`.
