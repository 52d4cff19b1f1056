# Bugs 5104 and 5107: a crash lost the flag for points with no vector

**Found by** an independent test of [the fix of bug 1011](bug-1011-1912-2205-points-with-no-vector.md), with which they came. A server was killed while it wrote a collection's first point without a vector.

**Symptoms.** Every later export failed (5104). If the cluster was in format 9 and that server was rolled back, nearly all searches failed (5107).

**Cause.** `has_bare` was committed after the write, by a task in one server's memory. Searches no longer relied on it, but exports and older builds did.

**Fix.**
- An export that meets such a point begins again with the vector optional, as a restore already did. Parts that differ only in that setting can be imported together.
- A get that meets one has the flag committed, as a search does.
- Until format 10, the flag is committed before the write, once the call has been validated (`admit_bare` in `server/src/writes/vectors.rs`).

**Cost.** In format 9, a collection's first such point again needs the metadata's majority, and a valid write that is then refused still sets the flag. An older build leaves no other choice.

**Tests.** `test_a_point_with_no_vector_is_exported_though_a_crash_kept_it_from_the_metadata` and `test_in_format_9_the_metadata_knows_of_a_point_with_no_vector_before_it_is_stored`.
