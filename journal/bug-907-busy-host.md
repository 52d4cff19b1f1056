# Bug 907: searches fail during faults and upgrades on a busy host (open)

It shows when servers share their cores with other work. [The known issues](../docs/known-issues.md) have the figures.

**No fix has been tried.** It showed in [a rolling restart](bug-908-cold-caches.md) on shared cores, where the load generator traced each burst of failures to a server that had no core.

**Test.** `scripts/known-issue-load` names the command. It needs a whole host, and has not yet been seen to show the bug.
