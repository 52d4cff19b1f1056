# Bug 3025: removals of deep paths were forgotten before there were 3,000

**Found by** an independent test of versions. fcdde5a4 refused these removals as `too_large`.

**Symptom.** After 2,000 removals of paths of six names, a late change of the price was stale, and so was lost. The manual promises 3,000.

**Cause.** Each name on a path took about 16 bytes of [the stamps' 192 KiB](stamps-as-a-tree.md). When those were full, the oldest stamps were folded, however few removals there were. So a payload
of 10,000 members with stamps lost late changes too, with hardly any removal.

**Fix.** Stamps now have a bound, and room for it, so nothing is folded for its size.
- Once they pass 128 KiB, a removal beneath an absent member is *detached*: it is kept by one hash of its whole path. It goes back into the tree before any write meets that path (`types/src/stamps/detached.rs`).
  More room alone would not do, since 4,096 paths of 32 names take 2 MB, and a record's payload has under 1 MiB.
- What is left is at most 44 bytes for each member, and 28 for each removal. The room is 704 KiB.

Detaching always would be smaller, but the stamps' text would then depend on the order of the writes, and a forgotten detached removal makes older writes stale in the whole point, not only in its object.

**Cost.** The largest record is 512 KiB larger. Points with under 128 KiB of stamps have the same bytes as before.

**Tests.** `test_a_late_change_is_made_after_2000_removals_of_deep_paths` fails without the fix. `the_last_3000_removals_are_remembered_however_deep_they_are` has 32 names, and `detached_removals_do_what_those_in_the_tree_do`
compares both forms in every order of a feed, and for copies.
