# Bug 429: a backup did not outlive the server that was called

**Found by** reading, while fixing 424.

**Cause.** Other servers' work could go elsewhere, but only the called server writes the manifest. If it died or lost the place half way, the backup failed. If its directory hung, the backup waited for ever.

**Fix.** The called server reads from the place every 2 s, and gives up once that has failed for the whole patience, whatever step it is at. It reports that, and any failure of its own files, as a
time-out. The client takes a time-out or a broken connection as the cue to ask another server. A verdict about the cluster, such as a partition with no majority, stays final.

**Cost.** The second attempt builds on the last finished backup, not on the first attempt. A claim that the first leaves holds `prune` back for ten minutes, as after any interruption. If only the reply was lost, there are two backups.

**Tests.** `test_a_backup_outlives_the_server_that_was_called` and `test_a_backup_outlives_the_called_servers_way_to_its_place`, which fail without the fix.

## Reopened

An independent test of operations found that `create` failed if its first server was stopping. It described the collection through that server alone. It now uses one client throughout, which
turns to others. `test_a_backup_begins_though_the_called_server_cannot_describe_the_collection` fails without that.
