# 305: Python's `delete` removed other ids than were meant

**Found by** an independent test of the clients.

**How it showed.** `delete(frame["id"] > 7)` deleted ids 0 and 1. A DataFrame deleted the ids that equal its columns' names, `b"12"` deleted 49 and 50, and a member of a
string enum was spelt `Sku.HAT`. Each returned as a success.

**Cause.** `as_ids` iterated whatever it was given, and took anything that `operator.index` or `str` would convert. A boolean is an integer to Python.

**Fix.** One function, `as_id`, says what an id is, for writes, `get`, `exclude` and `search(id=)`. It refuses booleans. `as_ids` refuses what can be iterated but is no column:
tables, mappings, bytes, and arrays with masked entries.

**Cost.** A dict's keys must now be passed as `keys()` or a list. A dict of columns cannot be told from a dict keyed by string ids.

**Tests.** `test_what_is_no_list_of_ids_is_rejected_before_anything_is_sent` and `test_a_member_of_a_string_enum_is_the_id_that_it_equals`.
