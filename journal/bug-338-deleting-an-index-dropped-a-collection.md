# Bug 338: deleting the index on `..` dropped the collection

**Found by** an independent test with Qdrant's JavaScript client. It also found the empty `except` inside `nested`, which is under [327](bug-327-undefined-condition-emptied-a-collection.md).

**Cause.** The client shortens the path to `/collections/c/`, and routes ignored a last slash.

**Fix.** A `DELETE` whose path ends in a slash is refused.

**Left.** `filter: {must: undefined}` arrives as `{}`, and deletes every point. Those are the very bytes of Python's `Filter()`, which is how Qdrant's users ask for that, so a server cannot tell them apart.

**Cost.** A program that drops a collection by such a path must leave the slash out.

**Test.** `test_a_call_that_says_too_little_or_too_much_changes_nothing`.
