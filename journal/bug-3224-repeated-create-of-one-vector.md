# Bug 3224: a create cannot be repeated once a point has lacked the only vector (open)

**Found by** an independent test of restores. A collection of string ids took a point with no vector through Qdrant's API. Its program's create was then 409 for good, and its export was refused by a collection with the first settings. fcdde5a4's create is refused too.

**Cause.** The fix of bug 3001 compares the settings that clients see (`server/src/admin/collections.rs`). With one vector, those show `has_bare` as `optional_vector`.

**No fix has been tried.** The metadata does not say whether a client chose that setting.

**Test,** expected to fail: `test_a_create_can_be_repeated_once_a_point_lacks_the_only_vector`.
