# Bug 4161: a disk that is filled before a checkpoint refuses deletes (open)

**Found by** an independent review of [bug 4202's](bug-4202-deletes-fill-a-nearly-full-disk.md) test, which then failed in two of 26 runs, both beside the whole suite. One of those kept its log.

**Symptom.** One server has just saved 1,000 points of 50 KB, with four vectors each. Another program then leaves 16 MiB of its disk free. Checkpoints fail, 1 to 4 MiB stay free, and deletes are refused
for "no live majority". That happened in three runs of three on fcdde5a4, and in two of three on this build.

**Cause,** by reading. The reserve is sized for what is unsaved, but only the server's own writers respect it. With less, a checkpoint that does not fit takes the room that the log needs for deletes, and is tried again every three seconds.

**No fix was tried.** A checkpoint could leave the deletes' room alone, and not begin if it cannot fit.

**Test.** `test_a_disk_that_is_filled_before_a_checkpoint_takes_deletes` is an expected failure. It may pass, if the checkpoints win the race.
