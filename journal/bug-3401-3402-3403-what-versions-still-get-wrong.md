# Bugs 3401 and 3402: what versioned writes still get wrong

**Found** while [stamps were redesigned](stamps-as-a-tree.md), by reasoning. Both are open, and each has a test named `known_issue_` and its number. No fix was built.

**3401.** A payload has 40 KB. Version 2 removes that, and version 3 adds another 40 KB. If 3 comes first it is `too_large`, and a consumer drops it. A code that says "send it again" would make a feed
with a change that really is too large go on for ever. A fix has to hold the change unseen, as a grave holds its remains.

**3402.** Stamps that format 9 stored keep the names of removed members until their point's payload is next written in format 10. The eraser rewrites files and not records, so a fix needs a pass that amends such points through their directories.
