# Bug 908: servers with cold caches fail searches of a heavy load (open)

It shows after a restart or an import, and `/readyz` does not wait for the cache. [The known issues](../docs/known-issues.md) have the figures.

**No fix has been tried.**

**Test.** `scripts/known-issue-load` names the command. It needs a whole host, and has not yet been seen to show the bug.
