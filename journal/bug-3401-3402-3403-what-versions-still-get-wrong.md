# Bugs 3401, 3402 and 3403: what versioned writes still get wrong

**Found** while [stamps were redesigned](stamps-as-a-tree.md), by reasoning. All three are open, and each has a test named `known_issue_` and its number. No fix was built.

**3401.** A payload has 40 KB. Version 2 removes that, and version 3 adds another 40 KB. If 3 comes first it is `too_large`, and a consumer drops it. A code that says "send it again" would make a feed
with a change that really is too large go on for ever. A fix has to hold the change unseen, as a grave holds its remains.

**3402.** Stamps that format 9 stored keep the names of removed members until their point's payload is next written in format 10. The eraser rewrites files and not records, so a fix needs a pass that amends such points through their directories.

**3403.** In format 9 a grave is only a version. So a delete that comes after a newer change drops that change, although an upsert between the two may still come. fcdde5a4 kept the change by keeping the point, which was
[bug 1002](bug-1002-late-delete-left-the-point.md). The third choice is to refuse such a delete until its upsert comes or the upgrade is finalized. That loses nothing, but leaves a withdrawn item searchable, and stops its feed, for as long as the format is held.
