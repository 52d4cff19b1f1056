# 311: one float32 price was stored as two numbers

**Found by** an independent test that used Trellis as a new user would.

**How it showed.** `import` stored a float32 19.99 as 19.99, and Python as 19.989999771118164. Of 50 rows with that price, `gte 19.99` found 25.

**Cause.** The import takes a float32's shortest spelling, and the client widened it.

**Fix.** Python takes the shortest spelling of NumPy's float32 and float16 too, in payloads and in filters.

**Cost.** A value that an earlier client stored is no longer equal to the same float32 in a filter. And the client cannot tell a Python `float` that something else has already widened, as `DataFrame.to_dict` does.

**Test.** `test_import_and_python_store_one_float32_as_one_number`.
