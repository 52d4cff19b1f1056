# 424: a backup failed if S3 was silent to one server

**Found by** an independent test of the fix of 413.

**How it showed.** `backup create` failed after 182 s.

**Cause.** The library retried for longer than the backup's patience, so no round followed. Nothing limited a server that answers pings and makes no progress.

**Fix.** A server has 15 s to begin, and 60 s for each sign of progress. A round that finds a new server at fault is always followed by another. The called server reads from the place before it begins, and if it cannot, the client asks another. Writing the manifest is retried for as long as the patience.

A damaged manifest of 54b9b63d, which wrote no tags, still stopped `prune`, `verify` and `restore`. It is now believed if it names a later backup's cluster. If not even that is left, it may be another cluster's newest, and guessing would be 416 again.

**Cost.** A place that takes over 15 s for every read fails a backup. If the called server loses the place after it has begun, the backup still fails, or waits if that is a directory that hangs.

**Tests.** `test_a_backup_goes_round_a_server_to_which_s3_is_silent`, `test_damage_to_its_older_manifest_stops_nothing`. Both were written with the fix. The 60 s limit and the manifest's retry have none.
