# Bug 331: `set_payload` with an Arrow column removed members

**Found by** an independent test of the clients, as a lead. With `pa.array([{"a": 1}, {"b": 2}])` the first point lost `b`, and the second `a`.

**Cause.** Arrow gives each row the members of every other as nulls, and a null removes a member.

**Fix.** A null in a typed column is refused before anything is sent. Skipping it would drop a removal that was meant.

**Cost.** A removal needs a list of dicts. Dicts that the caller has already taken out of Arrow cannot be told from others.

**Test.** `test_the_nulls_with_which_arrow_fills_rows_remove_no_member`.
