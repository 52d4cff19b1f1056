# Bug 355: a scroll from the nil UUID returns nothing

**Problem.** Qdrant lists UUIDs in ascending order, so programs begin at the nil UUID, or share the range among workers. Trellis lists them in the order of their keys, which is by the last eight bytes first, and the nil
UUID's key is a hash. So it came after all of 500 points.

**Options.**
- *Qdrant's order.* A key never changes, and directories know only that order. Each page would have to list the whole collection.
- *Refuse any UUID that names no point.* That would fail an ordinary scroll whenever its next point had just been deleted.
- *Refuse every offset that no scroll gave.* Programs that go on from the last id which they saw work today.
- **Mark the offsets that a scroll gives,** take the nil UUID as the start and a point's id as its place, and refuse the rest.

The mark is `urn:uuid:`, so the offset is still a valid UUID, also to a server of format 8. Upper case would be accepted by more parsers, but some programs spell their own offsets that way.

**What still differs.** From the nil UUID, Qdrant leaves out integer ids. From a point's id, the rest of Trellis's order follows, and not the greater UUIDs.

**Test.** `test_a_scroll_begins_only_where_its_offset_has_a_place`.
