# 408: a folder's column was dropped, or changed its type

**Found by** an independent test of backups.

**How it showed.** `import night/*` gave no point its `shop`. In nightly appends, `size=38` was a number on one day and text on the next.

**Cause.** Only folders below an argument counted, and each run guessed the type from its own folders.

**Fix.** The folders in an argument count too, and so do the partitions that its real path is directly in. A type is the declared one, the collection's, pandas's, and only then a guess, which one of several senders may not make. Typing each value alone was rejected, since it splits a column of postcodes into numbers and text. A folder such as `_day=3` is no longer skipped as a marker.

**Cost.** A Parquet file under a folder `a=b` needs a flag for that column. An append may scan the collection's payloads if the column is not declared.

**Tests.** `tests/test_folders.py`, `test_a_folder_above_the_key_gives_its_column_or_shows_a_table`.
