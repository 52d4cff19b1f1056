# Bug 327: an `undefined` condition, or an empty `except`, emptied a collection

**Found by** an independent test of the fix of [bug 301](bug-301-null-condition-widens-a-write.md), through Qdrant's JavaScript client.

**Cause.** `JSON.stringify` turns `{must: [{has_id: undefined}]}` into `{"must": [{}]}`, the one spelling that the guard took for every point. And the guard knew of an empty `any`, but not of its complement.

**Fix.** Qdrant's API takes only `{}` for every point. A write's filter may not hold for every point by an empty `except`, even inside `nested`. Trellis's own API first kept its spelling, which released servers tell their
callers to use. But JavaScript calls that API too, so it now has no spelling for every point: a real condition that all points pass will do, and old servers take that too.

**Cost.** A program that deletes everything by `{"must": [{}]}` gets a 400 that says what to send.

**Tests.** `test_qdrant_takes_no_empty_condition_for_every_point`, `test_a_call_that_says_too_little_or_too_much_changes_nothing` and `a_write_takes_no_part_that_says_nothing`.
