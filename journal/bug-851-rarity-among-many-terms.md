# Bug 851: a common term was scored as the rarest

**Symptom.** Under `idf`, a hit scored 7.35 where 1.10 was right, in a full reply. It needed over 100,000 distinct terms among the points that have any of the query's, which a large collection of texts has.

**Cause.** Terms are counted by the scan of facets. That took every key of every match, because an order needs them all, and a facet stops counting at 100,000 values. A term that it had not reached seemed to be in no point.
The same visit of every key was most of [the cost of a search](named-vectors.md#what-a-sparse-search-costs), and reading the code for that showed the bug.

**Fix.** A field says which of its keys count (`FieldKeys::counted_spans`), and for a sparse vector those are the query's terms. That covers the columns, the payloads that are read in their place, and points that move.

**Test.** `test_a_terms_rarity_is_right_among_many_other_terms`, which fails on the build before.
