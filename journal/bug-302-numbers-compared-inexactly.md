# Bug 302: filters rounded large integers and long doubles

**Found by** independent tests of the clients and of searches. A delete by one unsigned 64-bit hash took 49 neighbours, and 14 of 50 adjacent doubles did not match just their own point.

**Cause.** An integer beyond `i64` was keyed as a double. And serde_json, without `float_roundtrip`, may read 17 digits as the next double.

**Fix.** That feature is on. Integers from 2^63 have keys of their own, in the unused keys of booleans, so batons keep their layout. A float column calls such an integer odd
unless a double equals it, and its payload is then read. A filter with an integer of over 64 bits that spells no double is refused. At first that included JavaScript's
spelling, the shortest digits and then zeros, which `a_long_double_may_be_spelt_as_javascript_does` now covers.

**Rejected.** A fifth list of spans: every open range would then need format 8. Instead a set marks that it lists large integers, which it does only if a bound is among them.
An unmarked set, as an older server sends, means what it always did. Older servers still round, so scrolls, counts and writes by such a bound are refused until the upgrade is finalized.

**Cost.** Floats in JSON, vectors included, take the slower exact parser. That was not measured.

**Test.** `numbers_keep_their_order_over_all_of_i64_u64_and_f64` in `crates/filter/tests/language.rs`, for payloads and for each type of column.
