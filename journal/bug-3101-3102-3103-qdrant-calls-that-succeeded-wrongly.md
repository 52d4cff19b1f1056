# Bugs 3101 to 3103: calls of Qdrant's API that succeeded with a wrong answer

**Found by** an independent test of the clients.

**3101.** An index with `nested` was accepted, and the setting ignored. In Qdrant it changes `is_empty`, so a delete took other points. We looked at the setting
only for `text`. It is now refused for every type. Test: `test_an_index_with_nested_is_refused`.

**3102.** Ten exact pages over 100 equal vectors showed 82 to 91 of them. An exact page was one search for `offset + limit`, and searches of different
lengths keep different ties. Exact pages now use the same blocks as others, each leaving out those before. That costs up to eleven exact searches for a deep page, where it
took one. Test: `test_exact_pages_show_each_of_many_equal_vectors_once`.

**3103.** A delete of `"4711"` succeeded and left the point, and a retrieve omitted it. Quoted integers were dropped as naming no point, but Trellis's own API writes such ids.
Refusing them all, as Qdrant does, would fail LangChain's suite, which deletes and gets the absent id `"1"`. Taking them for the integer could delete a point that was
not meant. So such an id is passed over if no point has its digits, and otherwise the call is refused and changes nothing. Test: two more refusals in `check_python.py`.
