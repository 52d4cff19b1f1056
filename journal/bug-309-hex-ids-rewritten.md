# Bug 309: Qdrant's API took hex ids for other ids

**Found by** an independent test of the clients. With ids such as `uuid4().hex`, written through Trellis's own API, a scroll ended after 20 of 500 points or never, and a delete did nothing.

**Cause.** Every id that parsed as a UUID was respelt in lower case with hyphens, which is another key.

**Fix.** Such a spelling names the point that has exactly that id if there is one, and otherwise the UUID's. Every call goes through `crates/qdrant/src/ids.rs`, `has_id` included. A scroll's
offset is marked as exact, since its point may be deleted before the next page.

**Rejected.** Never respelling: 54b9b63d stored LangChain's hex ids with hyphens, and they would be out of reach. Taking both spellings: a delete would remove two points. Refusing such pages: the points could not be listed.

**Cost.** A call that has such a spelling makes one more get, which was not timed. If both spellings are stored, a second delete by the unusual one takes the other point, as it would in Qdrant.

**Tests.** `test_a_qdrant_delete_takes_the_hex_id_that_a_scroll_gave`, and the first two of `tests/known_issues/test_qdrant.py`. Those two were written after the fix, and fail on the build before it.
