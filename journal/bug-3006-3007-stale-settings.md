# Bugs 3006 and 3007: a server acted on a collection's former settings

**Found by** an independent test of the core under faults. After an acknowledged `PATCH`, a server that was paused, or whose disk hung, described the old fields and target (3006).
After a change from `integer` to `float`, a delete of "not price ≥ 1" through it took a point that cost 9.5, and scrolls and facets left points out (3007).

**Cause.** That of [bug 354](bug-354-uuids-by-spelling.md): filters, facets and orders read their fields from the server's own copy, and a lease vouched for a copy that was older than its fence.
Besides, only a declaration raised a fence. Removing a field, or changing the target, raised none.

**Fix.** As for 354, and facets and orders look their field up. In format 10 a `PATCH` is the command `Redefine`, with which any change raises the fences.

**Cost.** Any `PATCH` now waits for every partition's majority, as a declaration did. Without one it gets 504, although the change is made. Until format 10, a stale server can still miss a removal or a new target.

**Tests.** `test_a_server_that_missed_a_change_of_settings_never_describes_the_former_ones`, and 354's.
