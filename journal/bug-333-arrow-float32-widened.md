# Bug 333: Python widened the float32 of an Arrow column

**Found by** an independent test of the clients, as a variant of 311. An import stored 19.99 and an upsert of the same column 19.989999771118164, so `gte 19.99` found half the points.

**Cause.** `to_pylist` drops the type. Also, 311's spelling went through `astype(str)`, which obeys NumPy's print options.

**Fix.** A typed column's rows are read beside its type. One formatter that takes no options spells every narrow float.

**Cost.** A typed column of Polars needs pyarrow. Arrays in payloads are spelt one number at a time.

**Tests.** The two of float32 in `tests/test_client_values.py`.
