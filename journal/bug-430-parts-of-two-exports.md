# Bug 430: parts of two collections passed for one export

**Found by** an independent test of backups, by reading.

**How it showed.** Part 1/2 of one collection and part 2/2 of another with the same settings were imported as a whole, with exit 0.

**Cause.** A part did not say what it was a part of.

**Fix.** Its footer has the ids of the cluster and the collection, and each collection among the files needs all its parts. An independent test found that a first fix, without the cluster's id, let two clusters' parts pass.

**Left.** A part that 54b9b63d wrote goes with any. Parts of one collection from different days pass: they are separate runs that share nothing. A sender sees only its own files.

**Test.** `the_parts_of_an_export_are_restored_by_a_sender_each_and_none_may_be_missing`, which fails without the fix.
