# Bugs 1011, 1912 and 2205: a flag had to be set before a point could lack its vector

**Found by** independent tests of the write path, of a user's work, and of the limits.

**Symptoms.**
- 1011: a collection's first point without the first vector failed its whole batch while the metadata had no majority.
- 1912: a Qdrant upsert that was refused, or a `delete_vectors` that matched nothing, made the vector optional for good. A later upsert that forgot its vector then wiped the stored one.
- 2205: one such point made every search a filtered one, which never earns a cheaper rung.

**Cause.** Searches relied on `has_bare` for their filter, so it was committed before the write, and for Qdrant's API even before validation.

**Fix.** Searches no longer rely on it. One that meets a stand-in is made again with the filter, and a server on which over a third do so begins with it (`server/src/query/bare.rs`). Searches that are exact or filtered anyway get it at once.
The flag is committed in the background, after a write that may have stored such a point, or a search that met one. Qdrant's calls are validated as if it were set.

**Tests.** The last three of `test_whole_points.py`.

**Cost.** A search that meets a stand-in walks twice. Until format 10 the flag [still comes first](bug-5104-5107-a-crash-lost-the-flag-for-bare-points.md).
