# Bug 1951: a fraction as the start of an order

**Found by** an independent test against Qdrant's engine. On an integer field, ascending from 7.5 began at 7.

**Cause.** The fraction was dropped, in the belief that Qdrant does so. Its engine rounds in the order's direction.

**Fix.** So do we, for integers and dates. The other place where a fraction meets such a field is a range, which was right.

**Test.** `test_fractions_on_a_field_of_whole_numbers` compares both directions and all four bounds with the engine.
