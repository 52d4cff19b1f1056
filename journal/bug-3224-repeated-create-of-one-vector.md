# Bug 3224: a create could not be repeated once a point had lacked the only vector

**Found by** an independent test of restores. A collection of string ids took a point with no vector through Qdrant's API. Its program's create was then 409 for good. fcdde5a4's create is refused too.

**Cause.** The fix of bug 3001 compares the settings that clients see (`server/src/admin/collections.rs`). With one vector, those show `has_bare` as `optional_vector`.

**Fix.** The metadata does not say who chose that setting, and need not. Any collection of string ids can come to have it, so the one that exists is one that this create could have made.

**Cost.** Such a create also succeeds on a collection that was created with `optional_vector`. An export with points that have no vector still needs a collection that has the setting.

**Test.** `test_a_create_can_be_repeated_once_a_point_lacks_the_only_vector`, which was an expected failure.
