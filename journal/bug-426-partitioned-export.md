# 426: a partitioned export lost its partition column

**Found by** an independent test of the fix of 421.

**How it showed.** An export that pyarrow had written into `shop=a/` gave no point its `shop`.

**Cause.** pyarrow carries an export's settings over, and no file with them took a folder's column.

**Fix.** Only an export whose checksum holds is exempt.

**Cost.** `--skip-checksum` still reads the file to learn that.

**Test.** `test_an_export_that_was_partitioned_keeps_that_column`.
