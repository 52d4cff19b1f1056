# Bugs 1204 and 1911: dates and polygons that Qdrant reads otherwise

**Found by** independent tests of the clients and of a user's work, against Qdrant's engine.

- 1204: `2026-03-04 12:00:00 UTC` was no date. A range missed its point, and a delete of all but the recent points took it.
- 1911: the centre of a star that is drawn in one stroke was outside the star.

**Causes.** Qdrant also tries chrono's relaxed reading of RFC 3339, which takes `UTC`, spaces and a lower-case `t`. And it counts how often a
ring winds round a place, where we counted crossings.

**Fix.** Both rules are now Qdrant's. That changes what stored values match, and any replica may answer, so a cluster of two builds would
have given two answers. The options were:

| Option | Why not |
|---|---|
| Just change the functions | Counts flip between replicas during an upgrade. A delete's scan and its leader can disagree. |
| A switch for the whole process, set at finalizing | Global state in a crate of pure functions, and servers learn of it at different moments. |
| Keep relaxed dates out of columns | They would be read from disk by every filter, for good. |
| **The filter carries its meaning** | Chosen. |

`Test::InDates` and `Shape::NonZeroPolygon` are new in format 10. Below it, `Filter::for_format` turns them into the released tests, which keep their
released meaning in every build. Columns are never stored, and always hold every date. One that has met a relaxed date does not decide a released test, so
the payloads do. Until finalizing, a write of such a date to a declared field is still refused, since no filter would find it.

**Left as it is.** Before finalizing, an import on new servers accepts such dates. And an order may list a point at its relaxed date too, if
the same list has a strict one.

**Tests.** `test_every_spelling_of_a_date` gives 868 strings to the engine and to a cluster, with and without an index. `test_polygons` has rings that overlap themselves.
`both_builds_agree_on_what_is_a_date_until_the_upgrade_is_finalized` rolls from format 9, and
`until_format_10_dates_and_polygons_mean_what_they_do_to_older_builds` checks the rewriting.

**Cost.** Two variants in format 10. A declared field's strings get one more attempt at parsing when they are indexed. Neither was timed.
