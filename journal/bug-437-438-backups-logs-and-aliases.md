# 437 and 438: good backups logged a failure, and a restore took an alias's name

**437.** A coordinator asks every server about the place, and leaves the rest once most have answered. Those logged "a backup failed". So did any worker that
the backup went round. Now only the coordinator says that, since it alone knows. A worker's error still reaches its log, as the reason for another round.

**438.** A backup is filed under the name that it was asked for, and a restore made a collection of that name. If that was an alias, the next model could not be switched in.
Refusing would have broken recovery scripts. The manifest now has the collection's own name, and a restore makes that collection and the alias. Older backups lack the name, and need `--as`.

**Tests.** `good_backups_log_no_failure` and `a_name_that_was_an_alias_is_restored_as_one`.
