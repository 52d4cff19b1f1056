# Bugs 2106 and 2107: retired read replicas are not deleted (open)

**Found by** an independent test of growth and read replicas. Two disks just under their reserve kept their retired replicas, and refused upserts for the whole minute (2106). Beside one full disk, servers with room still had deleted payloads
after 75 s, with `--erase-within-s 30` (2107).

**Likely cause,** from reading the code. `is_unneeded_here` (`node/src/member/resource_monitor.rs`) keeps the files until all three voters hold leases, and a server with a full disk gets none.

**No fix has been tried.** A read replica's files could go once a majority serves.

**Tests,** expected to fail: `test_two_full_disks_are_freed_of_their_read_replicas` and `test_retired_read_replicas_are_deleted_beside_another_servers_full_disk`.
