# Bug 3402: what format 9 had left stayed until a point was written again

**Found** while [stamps were redesigned](stamps-as-a-tree.md), by reasoning.

**Symptom.** Stamps that format 9 stored kept the names of removed members for good, against promise 18.

**Cause.** Only a write of the point converted it. The eraser rewrites files, and not records.

**Fix.** In format 10, the leader of each partition that has payloads reads them once (`replica/src/leader/renewer.rs`). For each such point it sends `Versioned::Renew` to the id's directory, which hashes
the stamps. That is an ordinary write, so siblings follow it. The log then records that the partition is done.

At first it also finished the deletes that points had [outlived](bug-3403-a-late-delete-dropped-newer-changes.md). That [lost data](bug-4201-an-upgrade-deletes-a-point-that-was-appended.md).

**Cost.** One reading of all payloads, from the budget of backups, and one write for each point that was changed with versions. A partition that is made in format 10 is also read once, by the first leader that finds payloads in it.

**Two points were missed at first.** A rebalancing could move one from a slab that had yet to be read to one that had been. Converting it as it moves would leave its siblings' copies different, so the directory now has it
renewed first, and takes the move when it is sent again. And an older export's row that met no point kept its bytes, as did a change of vectors. Both are now hashed as they are written.

**Tests.** `the_names_go_even_if_the_point_is_not_written_again`, which was an expected failure, and `a_point_that_was_kept_for_newer_changes_goes_only_when_its_delete_is_sent_again`.
`in_format_10_a_point_is_reassigned_only_once_its_stamps_are_hashed` and `the_row_of_an_older_export_keeps_no_removed_name_in_format_10` cover those two.
`test_an_older_export_brings_no_name_of_a_removed_member` was an expected failure.
