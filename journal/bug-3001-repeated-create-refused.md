# Bug 3001: a create could not be repeated once a point lacked the first vector

**Found by** an independent test of the core.

**How it showed.** A program created its collection of two named vectors at every start. After one point with only the second, that call was 409 for good.

**Cause.** `Create` compares the whole `PointSchema`, and such a write sets its `has_bare`.

**Fix.** A command's effect is frozen, so the server looks the name up after a refusal, and succeeds if the settings that clients see are equal.

**Cost.** One lookup for a create that is refused.

**Test.** `test_a_create_can_be_repeated_once_a_point_lacks_the_first_vector`, which fails without the fix.
