# 402: a backup succeeded on top of a damaged file

**Found by** an independent check of the limits that the docs admit.

**How it showed.** One bit of a backup was flipped. The next `create` exited 0, and its restore gave none of 5,050 points. `prune --keep 1` could then delete the last whole backup.

**Cause.** An incremental backup read only the keys of the packs that it shared, and looked at the length of their bodies. `prune` read only the kept backups' lists of files.

**Fix.** A server reads back each pack that it may share, and writes the records of a damaged one again. It tells the coordinator so. During a rolling upgrade an older server does not, and the coordinator then
reads that part itself, and has it written in full if it is damaged. `prune` deletes a backup only after reading all of a newer one that it keeps.

**Cost.** An incremental backup now also reads the last backup's bytes from the place, 4 MiB at a time, paid from the upkeep budget. It used to read about a twentieth of them. A prune that deletes a backup reads one whole backup.
Neither was timed.

**Rejected.** Reading a share of the packs in each backup would only find damage in the end, and the backups until then would still be confirmed. Having `prune` read all that it keeps would cost up to N times as much.

**Tests.** `a_backup_writes_again_what_the_last_one_has_lost`, which now also flips a bit in each file, and `the_last_whole_backup_is_never_pruned`.
