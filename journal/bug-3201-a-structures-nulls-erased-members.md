# Bug 3201: a structure's nulls erased members

**Found by** an independent test of imports. `import --append --keep-payloads` set `seller.rating` to null in every row that had only `seller.name`.

**Cause.** pyarrow, pandas and Spark save dicts as one structure, with a null for each member that a row lacks. Only a null at the top of a column was left out.

**Fix.** A structure's null members are left out too, as the manual says. The model in `tests/test_schemas.py` had kept them, and now leaves them out.

**Test.** `test_a_structure_lacks_the_members_that_only_other_rows_have`.
