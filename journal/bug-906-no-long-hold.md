# Bug 906: no load has been shown to hold for 15 minutes (open)

No hold of that length has passed. [The known issues](../docs/known-issues.md) say what to do.

**No fix has been tried.**

**Test.** `scripts/known-issue-load` names the command. It needs a whole host, and has not yet been seen to show the bug.
