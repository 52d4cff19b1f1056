# 329: a Python write was tied to a dropped collection

**Found by** an independent test of the fix of 306, which caused it.

**How it showed.** A collection was dropped and made again while a server was paused. An upsert through that server then raised `not_found`, in 12 of 12 rounds.

**Cause.** The server refused every item, and named the dropped collection. The client sent them again to that id.

**Fix.** A write is tied to a collection only by a reply in which something was or may have been saved.

**Cost.** Until then its batches go one at a time.

**Test.** `test_a_refusal_ties_a_write_to_no_collection`.
