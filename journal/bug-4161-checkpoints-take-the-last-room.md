# Bug 4161: a disk that is filled before a checkpoint refuses deletes

**Found by** an independent review of [bug 4202's](bug-4202-deletes-fill-a-nearly-full-disk.md) test, which then failed in two of 26 runs, both beside the whole suite. One of those kept its log.

**Symptom.** One server has just saved 1,000 points of 50 KB, with four vectors each. Another program then leaves 16 MiB of its disk free. Checkpoints fail, 1 to 4 MiB stay free, and deletes are refused
for "no live majority". That happened in three runs of three on fcdde5a4, and in two of three on this build.

**Cause.** The reserve is sized for what is unsaved, but only the server's own writers respect it. Listing the directory five times a second showed two ways to lose the rest.
- Checkpoints took all that there was. One that fitted left 1.8 MiB, and freed nothing, since the others still held the log. Those that did not fit took the last byte every three seconds.
- The log stopped for good, on a batch that could not fit. That is why the refusal named the majority. By reading, it was a stuck replica's entries, which are logged again to shorten the log.

**Fix.** A checkpoint's writes fail at a floor of up to 8 MiB, and entries are logged again only if they fit above it (`node/src/member/replicas/last_room.rs`).

**Rejected.** A fixed floor would stop the small checkpoints that free a disk which is already below it. So the floor gives way for those that follow deletes, and when all that is unsaved fits.

**Cost.** A checkpoint measures the free room for each 256 KiB. One that would just have fitted now waits for deletes, or for room.

**Tests.** `test_a_disk_that_is_filled_before_a_checkpoint_takes_deletes` was an expected failure, but shows the bug only if the checkpoints lose a race.
These need none: `checkpoints_leave_deletes_the_last_room_of_a_disk_that_another_program_has_filled`, `a_blob_that_would_take_the_last_room_fails_before_it_has`, `entries_that_pin_the_log_are_written_again_only_if_the_disk_has_the_room`, and those in `last_room.rs`.
