# Bug 909: filtered searches for 100 results have a long tail (open)

Some fail even on an idle cluster. The test that traced this found [bug 2204](bug-2204-scans-in-slices.md).

**Tried:** only the change for 2204, whose effect on this bug has not been measured.

**Test.** `scripts/known-issue-load` names the command. It needs a whole host, and has not yet been seen to show the bug.
