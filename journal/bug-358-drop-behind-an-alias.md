# Bug 358: one unlogged call deletes the collection that an alias serves

**Problem.** After a switch of models, the old and the new collection differ by a digit. Deleting the wrong one took the live name with it, and no log said who had asked.

**Fix.** Trellis's own API proposes `DropUnaliased` (format 9), which the metadata rejects if an alias stands for the collection or is being switched to it. A check before the proposal alone would
race with a switch. It is all that format 8 can have. A switch to a collection that is being dropped was already rejected.

An alias that is being switched *away* does not count. That switch waits for the collection's partitions, so if they are lost, only the drop can end it. For the same reason `force` need not override the refusal.

Qdrant's API still removes the aliases, as Qdrant does. The server that is called logs either kind before it proposes, since a drop goes on after its call has timed out.

**Tests.** `a_collection_that_an_alias_stands_for_or_is_switching_to_is_not_dropped`, and `test_the_collection_of_an_alias_is_deleted_only_through_qdrants_api_and_that_is_logged`.
