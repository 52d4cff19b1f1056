# Bug 342: the nulls of a pandas array removed members

**Found by** an independent test of the clients: `set_payload(df.id.values, df.change.values)`, on a frame with Arrow's types, did what [331](bug-331-arrow-nulls-removed-members.md) did.

**Cause.** The fix of 331 knew a typed column by Arrow's C interface, which pandas' own array lacks.

**Fix.** A column of any library is typed if it has a `dtype` other than `object`. Arrow is used only to tell which floats are narrow.

**Cost.** None. Rows that the caller has already turned into dicts cannot be told from meant removals.

**Test.** `test_the_nulls_with_which_arrow_fills_rows_remove_no_member`, which fails without the fix.
