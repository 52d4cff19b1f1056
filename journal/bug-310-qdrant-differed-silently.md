# Bug 310: Qdrant's API differed silently, and refused valid calls

**Found by** independent tests of the clients and of limits, and a review. Deletes by `a.b`, `a[]` or `nested` took points that Qdrant's local mode keeps. Groups by a field of fractions got 400, as did
a recommendation with a filter of 128 conditions.

| Cause | Fix |
|---|---|
| Trellis's paths lead through any list. | Qdrant's API has strict paths, in filters, groups and selections. Columns note where payloads have had lists, and still decide a strict path if all agree with it. |
| `except` knew only values that have keys. | It also matches objects and inner lists, in both APIs. |
| Conditions were added to a filter's JSON, and the sum was held to the limits. | They are added to the parsed filter. A scan sends that too. |
| The search for more groups matched values that name none. | It has a test of its own. Groups also take `mmr`, or no query. |
| A `float16` vector was rounded before it was scaled. | Under the cosine it is scaled first. |
| Parts of a request were ignored. | `keys` in a delete, an empty `prefetch`, a named vector beside the unnamed, and a threshold with no query are refused. `"3"` is not the id 3. |
| A server that had been paused tied a call to a dropped collection. | A refused call is made again if its name now stands for another. A body of over 128 KiB is not kept for that, and has a lookup first. |

**Rejected.** Strict paths in Trellis's own API: its paths are documented, and a released program's delete by `must_not` would take more points. Refusing dotted keys: LangChain needs them.

**Cost.** Strict paths and the two new tests need format 8, so until that is finalized filters keep their old meaning. A replica whose payloads have both shapes reads those that its columns pass.
A call that ends as unavailable makes one more lookup. None was timed. 3 still matches 3.0, as documented.

**Tests.** `tests/qdrant/check_random.py`, `tests/known_issues/test_qdrant.py` and `a_column_decides_a_strict_path_only_if_payloads_have_its_shape`. They were written after the fix, and the first two
fail on the build before it. The comparison caught a mistake in the fix: a query by id put the filter to its own example.
