# Bug 354: a `uuid` index compares spellings

**Problem.** Qdrant's `uuid` index was declared as a `keyword`. Qdrant compares by value, so filters here missed upper-case and unhyphenated UUIDs, and a delete by `must_not` took points that Qdrant keeps.

**What Qdrant's engine does** (qdrant-edge-py 0.10.0, on 11 values and 8 conditions). With no index it compares spellings, so comparing everything that looks like a UUID by value would be wrong too.
Under the index, `value`, `any` and `except` go by value, and `except` matches only UUIDs. If a list has anything but UUIDs, it falls back to spellings for the whole list.

**Fix.** `uuid` is a type of field (format 9). A filter is parsed with the collection's fields, and a match on such a field becomes `Test::InAs`. The test carries its meaning, so a replica whose columns are for
other fields reads payloads and gives the same answer. The column holds the key of the usual spelling.

- *Storing the usual spelling* would have changed users' payloads.
- *Leaving other spellings out of the column* would have made every filter on hex digits read payloads. Instead the column notes whether it has seen any, and only then stops serving tests of spellings, as for groups.

**The first fix was incomplete.** It compared by value inside `nested`, and in lists with other strings, where the engine compares spellings. Its test took the answers for `nested` to be those of a plain
key, without asking the engine. The engine's one rule, from 15 values, 14 conditions and 7 kinds of key, is that *an index answers the conditions that it can, for its very key, outside `nested`, from the values of its own type*.
That also makes `except` under `keyword`, and `except` and `range` under `integer`, overlook values of other types. Qdrant's API now follows that rule (`filter/src/declared.rs`), and `tests/qdrant/check_engine.py`
puts seeded filters to both. Trellis's own API compares UUIDs by value everywhere.

Two faults of the engine are not copied. An index of numbers matches the UUID `...0001` with the number 1. Under an index of integers, 7.5 fails both a `nested` range and its negation.

**A stale server still compared spellings,** since it parsed a filter with its own copy of the fields. With a hung disk that lasted as long as the hang, and a delete by `must_not` took too much.
A declaration already raised every partition's fence, but only aliases were held to it. Now no lease vouches for a copy that is older than its fence, and a filter's fields are confirmed:

- Counts, scrolls, facets, writes by filter, and filtered searches among listed ids or by a sparse vector make a lookup. That costs them one round trip, and needs no majority of the metadata.
- A walk brings a fence with its answer, so it costs nothing more. It is made again if that fence is newer than the copy.

The price is that a server which cannot save its copy answers such calls with an error, where it gave the former meaning.

**Text.** On 14 texts and 30 conditions with no index, the engine followed Trellis's documented rules, but for "grosse", which does not find "Große" there. That is [deliberate](bug-210-text-filters-break-words.md), and is now listed
as a difference. A `text` index changes Qdrant's answers, since words may then come from different items of a list, and Trellis refuses to create one.

**Tests.** `only_a_field_of_uuids_is_compared_by_value`, `test_a_uuid_index_compares_values_in_every_call`, and `test_a_server_that_missed_a_uuid_declaration_never_compares_spellings`.
