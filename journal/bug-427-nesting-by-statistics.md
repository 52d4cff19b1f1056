# 427: nesting depended on a file's statistics

**Found by** an independent test of the fix of 422.

**How it showed.** Beside a `seller` of only nulls or NaN, `seller.id` kept its flat name, and no filter matched it.

**Cause.** A column counted as filled unless its statistics said otherwise.

**Fix.** The column is read until it shows a value.

**Cost.** Such a file's payloads may be read once more.

**Test.** `test_only_a_value_stands_in_a_dotted_columns_way`.
