# A log that could not be written stopped the server

**Found.** An independent test of replication froze the disk that had a server's log. Another server could then not restart.

**Cause.** Each thread wrote its own lines, so the control thread blocked, and vouched for nobody.

**Fix.** A bounded queue, and a thread that writes it (`tracing-appender`).

**Cost.** Lines are dropped while 10,000 wait, and a crash can lose the last few.

**Test.** `monitoring::a_server_answers_while_nothing_takes_its_log`.
