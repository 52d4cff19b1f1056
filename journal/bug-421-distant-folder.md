# 421: a distant folder gave a column or none, by how the path was spelt

**Found by** an independent test of the fix of 408.

**How it showed.** `lang=en/out` gave `lang`, and a link to it did not. The folder also filled a column's nulls, joined an export's payloads, and made a plain file under `run=3/` need a flag.

**Cause.** All folders counted in the path as spelt, but only the nearest in the real one. Whether the file had the column itself was asked of each row.

**Fix.** Every folder that a file is in counts, so its columns depend only on where it is. An export takes none, and a file's own column comes first. A folder that the whole import is in needs no flag. Counting only the nearest folders was rejected: `night/*/*` would lose the `shop` of `night/shop=7/batch/`, which is 408 again.

A partitioned frame with a named range was refused too, by the fix of 404. Its files have lost those values, so the range now matters only if it may be the ids.

**Cost.** Under a mount such as `/mnt/team=ml`, `--payload` gives each point `team`, unless that is ignored.

**Tests.** `test_a_distant_folder_gives_the_same_payload_through_a_link`, and `tests/test_folders.py`.
