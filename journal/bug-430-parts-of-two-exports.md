# Bug 430: parts of two collections passed for one export

**Found by** an independent test of backups, by reading.

**How it showed.** Part 1/2 of one collection and part 2/2 of another with the same settings were imported as a whole, with exit 0.

**Cause.** A part did not say what it was a part of.

**Fix.** Its footer has the ids of the cluster and the collection, and each collection among the files needs all its parts. An independent test found that a first fix, without the cluster's id, let two clusters' parts pass.

**Left.** A part that 54b9b63d wrote goes with any.

**Test.** `the_parts_of_an_export_are_restored_by_a_sender_each_and_none_may_be_missing`, which fails without the fix.

## Parts of two runs

Yesterday's part, left by a failed job, passed for today's: deleted points came back, and new ones were missing. Parts are written by separate commands, so nothing ties them but what the operator says.

| Option | Verdict |
|---|---|
| `--run NAME`, or else all parts begin within ten minutes | The first fix. A job that was simply run again passed it. |
| The date as the default name | It splits a run at midnight, and joins hourly ones. |
| The cluster counts runs | A part that fails once puts the count out of step for good, and an export would need to write. |
| Unnamed parts must have seen one state of the collection | Sound, but under writes it refuses good parts, and only on the day of the restore. |
| **Require `--run NAME`** | Chosen. A job that exports in parts stops at the upgrade, while it can still be mended. |

Senders compare their runs through the server (`api/src/export_runs.rs`), which also catches a sender with another collection's part. At first only the later sender was refused, and the earlier waited for an hour.
Either may have the stale part, so now both fail. Senders that fill a collection that exists never meet, so they need `import --run`. That flag also lets an operator vouch for an older release's parts.
The tests are `parts_of_different_runs_are_not_imported_as_one` and `parts_with_no_run_are_neither_written_nor_imported_unless_vouched_for`.

## Two runs with one name

A job with a fixed name, such as `--run nightly`, still let yesterday's part pass for today's. At import, nothing tells that from a part that was rightly run again. So the cluster now
refuses to export a part twice under one name. It records a hash of the name, the part and the API key (`MetadataCommand::Exported`) just before the file gets its name, so a part that failed
can be repeated. A name then has one file for each part, and those files are an export that began with the earliest of them.

Numbering the copies instead of refusing them was rejected: one failed part puts the numbers out of step, and then the wrong parts match.

**Cost.** An export in parts now needs the metadata's majority, unless it has `--allow-partial`, and a read-only key can add these records. If a written part is lost, all must be exported anew.

**Left.** The record holds a collection's last 512 parts, and needs format 10 and this release's `export`. Parts that different keys wrote are not compared. `--allow-partial` leaves no record.

**Test.** `parts_of_different_runs_are_not_imported_as_one`.
