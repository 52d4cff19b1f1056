# L11: a lost newest log file went unnoticed

**How it showed.** A lone server was stopped cleanly, and its newest log file was deleted, emptied or zeroed. It started without
a word, had lost 300 saved writes, and served 100 deleted ids.

**Cause.** Only the log's files said how long the log was.

**Fix.** The name of an empty file, `reached-log-N`, says that the log has had at least N records. It is renamed after the first
batch of each file and of each start, before that batch is acknowledged, and at a clean stop. A log that ends earlier is
damaged: the server is rebuilt, or refuses to start if it cannot be. A rename needs no room on the disk.

After a crash, the loss of only the last batches of the newest file would still look like a tear. In a cluster, witnesses notice
it. With fewer than three servers the marker is renamed after every batch, with no sync. So it is exact after a crash of the
process, and after a power cut it lags only by what the file system had not committed. Closing that gap would take a second sync.

**Tests.** `a_newest_file_that_is_gone_or_blank_is_reported` and `a_lost_write_is_reported_wherever_it_is_in_a_log_that_was_closed`
in `store/tests/log.rs`, and `a_lone_server_that_was_shut_down_notices_that_its_last_batch_is_damaged` and
`a_lone_server_that_was_killed_notices_that_its_last_batch_is_gone`.
The simulator's bit rot also undoes writes to the log's files.

## Cost
One more sync of the directory for each 16 MiB of log, and with fewer than three servers a rename for each batch.
Neither was timed. Older builds ignore the file, so it needs no format
version. If an older build erases a damaged log after a roll-back, the file stays, and at the next upgrade the server is
rebuilt once more unless the new log has got as far.
