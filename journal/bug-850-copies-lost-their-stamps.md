# Bug 850: a restored point forgot which version wrote which part

**Symptom.** A point had `a` at version 5 and `b` at 1. After a restore, a change of `b` at version 3 was called stale, so a replayed feed left `b` old. It needed a collection that is filled by upserts, as one with
named vectors is, or `import --append` of an export. An append also overwrote a member with an older value, if any other part of its row was newer.

**A wrong guess.** The manual said that such a restore forgot versioned deletes. It does not: they are restored by the same step as after a bulk import. The test now shows that for both kinds of collection.

**Cause.** Only a bulk import could store a row's stamps. An upsert refused them, so the command sent the newest version in their place.

**Fix.** An upsert takes `stamps`. The directory's leader writes each stamped path with its own version, by the rule of every other [versioned write](versions.md). So a copy counts as the writes that made it,
whatever the id has by then. A copy that meets neither a point nor a grave keeps its bytes. No message changed, since stamps travel in the stored payload.

**Rejected.** A plain upsert of the stamped bytes. The collection can be written while it fills, and a repeat after an unknown outcome would undo a newer write.

**Tests.** `a_copy_of_a_point_counts_as_the_writes_that_made_it` lays each of 63 subsets of a feed over each of 64. In `tests/test_versions.py`, two tests fail on the build before.
