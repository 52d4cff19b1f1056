# 411: an export lost its settings or its payloads

**Found by** an independent test of backups, and an independent test of users' workflows.

**How it showed.** Beside an ordinary file, cosine became l2. With a column added, each payload became one string.

**Cause.** Settings counted only if every file was an export, and `payload` was JSON only if it was the sole other column.

**Fix.** Any export gives its settings, and only its own rows get a restore's leniency. Added columns are merged into its JSON, and a clash is a bad row. An export whose payload repeats a name, which an upsert refuses, is appended with the last value.

**Tests.** `test_an_export_keeps_its_metric_beside_another_file`, `tests/test_export.py`.
