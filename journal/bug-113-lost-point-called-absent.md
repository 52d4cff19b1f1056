# A point of a lost partition was called absent

**Found.** An independent test of the operator's tools: after a partition was given up, a search by the `id` of one of its points gave a plain 404.

**Cause.** That search ignored the loss. So did the Rust client's `get`, which dropped the reply's `partial`.

**Fix.** Both fail as `unavailable` and name the loss, if a point is missing. So does Qdrant's `query`, which is the same search. `Client::get_surviving` gives what is left.

**Cost.** In such a collection an id that never existed gets the same error.

**Test.** `test_a_point_of_a_lost_partition_is_not_called_absent`.
