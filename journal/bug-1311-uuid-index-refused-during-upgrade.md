# Bug 1311: a Qdrant `uuid` index was refused until the upgrade was finalized

**Found by** an independent test of the operator's tools.

**How it showed.** A program made sure of that index at every start. 5b5237a6 answered 200, and a newer server in format 8 answered 400.

**Cause.** 5b5237a6 stored it as a `keyword`. Newer servers asked for the type that format 9 added.

**Fix.** In format 8 they store a `keyword` too. It costs nothing.

**Test.** `test_what_needs_format_9_is_refused_or_done_without_it_beside_older_servers`, which fails without the fix.
