# Bug 306: one call, export or handle mixed two collections

**Found by** independent tests of the clients and of backups. An alias was switched during one Python upsert of 9,000 points, which returned with 4,880 in one collection and 4,120 in the other.
An export had both collections' vectors if its alias was switched and switched back. A Python handle kept a dropped collection's type of ids, and a server that had been paused scaled vectors by its metric.

**Cause.** Each step of a call resolved the name anew, or used what an earlier step had learned of another collection.

**Fix.** `@ID` and `NAME@ID` stand for one collection. Replies give the id and the type of ids in headers. Python sends one request at a time until one is answered, and the rest by id. It remembers no type.
Qdrant's API and `import --append` use `NAME@ID` throughout. Qdrant's API blames a request only after a lookup has shown that its target is current. An export uses the collection's own name, and still compares ids at the end.

**Rejected.** A lookup before every Python write: it doubles a small write's round trips. An id in each request's body: every call would need the field, in both protocols.

**Cost.** A large Python write waits for its first batch before it sends others, and `search_many` makes one more request. Until format 8 is finalized no reply gives an id, since the next server may not know `@ID`,
so a Python call can still span a switch then.

**Tests.** `tests/test_one_collection.py`, `tests/test_append.py`, and `an_export_stays_with_its_collection_when_its_alias_is_switched`.
