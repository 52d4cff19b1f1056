# Bugs 3023 and 3024: order and batching show when a place is set in halves

**Open. Found by** an independent test of versions. Both need a `geo` field. fcdde5a4 refused every such change.

**3023.** An upsert at 1 has a place, and one at 2 has none. Changes at 3 and 4 set `place.lat` and `place.lon`. In order, both are `not_found` for ever. If they overtake the second upsert, the point ends with the place.
A late upsert or removal, or a merge that revives a changed grave, can also store half a place, and an append then refuses that row of an export. Only the write that gives the half is checked, and only when it comes.

**3024.** Without versions, the same two changes are each `invalid_argument` alone, and both saved in one call. The gateway [joins them](repeated-ids.md), and the directory checks only the result.

**Tests.** `test_a_place_that_is_set_in_halves_ends_alike_in_any_order` and `test_the_halves_of_a_place_end_in_one_call_as_in_two`.
