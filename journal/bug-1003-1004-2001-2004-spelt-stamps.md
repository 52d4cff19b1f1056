# Bugs 1003, 1004, 2001 and 2004: stamps spelt their paths out

**Found by** an independent test of the write path, and a review.

**Symptom.** The 963rd change of a payload of 70 bytes was `too_large`, and so was one merge of 25 KB. A removed member's name stayed in the files. A merge of 4,000 members under one long name
built 112 MB of stamps on the control thread.

**Cause.** Each stamp repeated its whole path, lasted until the next upsert, and took the payload's room. Their size was checked only at the end.

**Fix.** From format 10 they are [a tree of hashes](stamps-as-a-tree.md), in room of its own. In format 9 the same tree is spelt out, and that stops as soon as it is too long.

**Tests.** `test_versions_keep_no_removed_name_and_take_no_room` fails on fcdde5a4. `types/src/stamps/tests.rs` has the bounds, and the long name. In the case that showed 2001, servers now peak at 50 MiB, down from about 370.

**Cost.** A stored payload can be four times as large as before. A point forgets its oldest removals beyond 4,096. Builds of format 9 cannot import an export that has hashed stamps.
