# Bug 852: answers that differ from Qdrant's

Of the failures in [Qdrant's own suites](named-vectors.md#other-peoples-suites), these were not refusals.

## Mended

| Difference | Cause and fix | Test, which fails on the build before |
|---|---|---|
| A facet did not give the least of the values that tie for its last places | Keywords are hashes, and only 256 more than `limit` were read. Now every tie is, and each server keeps its best `limit`. That is a read for each of up to 100,000 values, if all are equally common. Trellis's own API had the fault too | `test_a_facet_has_the_least_of_many_values_that_tie` |
| `mmr` chose another of two candidates with equal scores | Qdrant takes the last, from a list whose gaps it fills from the end | `test_mmr_breaks_ties_as_qdrant_does` |

## Kept

The manual of 5b5237a6 promises each of the first three, and the same request cannot have two answers.

| Difference | Why |
|---|---|
| A match of 3 also matches 3.0 | Qdrant's does not. But a released program's delete by `must_not` would then take the points that have 3.0, silently. A `float` column also cannot tell the two apart, so each such hit would need its payload |
| A change that names an absent point changes no other | Qdrant changes the rest, and then gives the 404. Here an error other than 504 or 500 means that nothing was written |
| UUIDs scroll in another order | Qdrant's reference does promise the order of ids. [Keys never change](bug-355-scroll-from-any-uuid.md), so each page would read every id, and a scroll of the whole collection would be quadratic. Doing so only for small collections would pass the suite and mislead users |
| A context's score differs by 0.00001 | It is a difference of two sums of 32-bit floats, which are added in another order |
| An alias may be given as another alias's collection; an empty list of points is accepted | Qdrant refuses these. Their meaning is not in doubt |

Qdrant's own guide to searching says, under "Stable Ordering", that pages by `offset` may repeat or skip a point unless the search is exact. [Here](paging.md) that is rarer, and exact pages never do.
