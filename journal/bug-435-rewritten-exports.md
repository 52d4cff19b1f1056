# 435: an export that pandas rewrote lost its payloads and settings

**Problem.** Only the footer said that a column `payload` held JSON, and pandas drops the footer. Each payload then became `{"payload": "..."}`, a filter found
0 of 50, and the collection was silently `l2`.

**Payloads.** The column is now known by its values: it is the payload if any of them is an object, as text or as a structure. Then every other value must be one too, or missing.
Judging by the first value would have let a file's meaning depend on its order, and judging each row alone would have imported broken JSON as text.
A column `payload` of other text is still a member. Columns of Parquet's type JSON had the same fault, and are parsed too.

**Settings** cannot be recovered from the file, so `--like` takes them from a collection, and the last line names the metric. Writing them under `PANDAS_ATTRS`, which
pandas carries along, was considered and not built: it helps with one tool, and a new model may need another metric.

**Tests.** The last three in `tests/test_export.py` fail on 5b5237a6.
