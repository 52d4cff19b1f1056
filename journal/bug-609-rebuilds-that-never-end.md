# A rebuild stayed on a hung disk, or never began

**Found.** An independent test of replication saw a partition stay at two replicas: once with its rebuild placed on a frozen disk, and once with a server that could send but not
receive.

**Cause.** The planner knew nothing of hung disks, and counted an outage from the last heartbeat.

**Fix.** A hung disk receives no replica, and after `rebuild_after_s` its replicas are rebuilt elsewhere. An outage counts from when the server went down.

**Cost.** A disk that hangs for that long now causes copying, as a dead server does.

**Test.** `serving::a_rebuild_does_not_stay_on_a_hung_disk` and `serving::a_server_that_can_only_send_is_rebuilt_elsewhere`.
