# 410: Parquet's values changed on their way in

**Found by** an independent test of backups, and an independent review of the code.

**How it showed.** Spark's two-level lists were nested twice, its times lost their microseconds, decimals were rounded, periods became counts, maps' keys were debugging text, and of two columns with one name the first was dropped.

**Cause.** The `parquet` crate's record reader has those faults, and `serde_json::Value` holds no exact decimal.

**Fix.** Those columns are read as Arrow arrays, and payloads are built of a type that keeps digits. Arrow's reader wraps an `INT96` round outside 1677 to 2262 and drops an interval's months, so it is asked for their bytes. Periods and repeated names are refused. The seeded test found one more difference: of two shortest spellings of a `float32`, Rust's `to_string` took another than NumPy.

**Cost.** Eight more crates. Durations are ISO 8601 text, where they were counts of a unit that the payload did not name.

**Tests.** `tests/test_schemas.py`, `a_two_level_list_and_an_interval_are_read_as_they_are_meant`.
