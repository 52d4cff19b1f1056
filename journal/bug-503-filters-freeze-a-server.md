# Bugs 503 and 209: a text filter or `group_by` froze a server

**Found by** independent tests of stress and of searches. One search held a thread for 6 to 39 s, and `group_by` on a list dropped points that had a new value.

**Cause.** Texts were cut into words for each condition, and groups sorted all their values for each hit. Neither yielded. Groups asked that all of a point's values be new.

**Fix.** Words are cut once for each payload. Groups keep a set, and take a point with any new value. Work on payloads is metered by `Filter::cost`, yields after each turn,
and stops at the deadline. Faster matching alone would have left the work unbounded. **Cost:** not measured.

**Tests.** `crates/search/tests/searches/costly_filters.rs`, and the test of groups in `crates/filter/tests/language.rs`.
