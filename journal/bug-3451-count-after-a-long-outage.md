# Bug 3451: a count can miss a point just after a long outage (suspected)

**Found** by reading the fix of [bug 3005](bug-3005-scan-on-a-lagging-replica.md). A directory that was excused for over 30 s may record a delete after its slot was reused, so a count at that moment misses a point.

**No fix has been tried.**

It has not been reproduced, and has no test.
