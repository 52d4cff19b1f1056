# Bugs 1007, 1904 and 2005: a removal made an object, and types were checked on the wrong thing

**Found by** an independent test of the write path, a review, and a test as a user of Qdrant's API.

**Symptom.** A versioned `"tag.old": null` stored `"tag": {}`. `"place.lat": null` left a declared place with no latitude, while a new `place.lat` was refused. A point with a value from before its
field was declared could not be given a new vector.

**Cause.** A removal made the objects on its way, so that it would commute with the write that it undid. A patch was checked as if it were a whole payload. A change of vectors writes the old JSON back, and that was checked as new.

**Fix.** A set [marks its ancestors](stamps-as-a-tree.md), and a removal makes nothing. Gateways let half of a place pass, and the directory checks the result, in the fields that changed. JSON that is written back unchanged is not checked.

**Tests.** In `tests/test_versions.py`, `test_a_removal_makes_nothing_and_an_early_change_is_made`, `test_a_place_is_checked_once_it_has_been_changed` and
`test_an_older_value_of_another_type_does_not_block_a_new_vector` fail on fcdde5a4.

**Cost.** In a collection with a `geo` field, the directory parses the old and the new payload of each change. During an upgrade, a directory on an older server does not check the result.
