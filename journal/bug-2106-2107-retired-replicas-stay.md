# Bugs 2106 and 2107: retired read replicas are not deleted

**Found by** an independent test of growth and read replicas. Two disks just under their reserve kept their retired replicas, and refused upserts for the whole minute (2106). Beside one full disk, servers with room still had deleted payloads
after 75 s, with `--erase-within-s 30` (2107).

**Cause.** `is_unneeded_here` (`node/src/member/resource_monitor.rs`) kept the files until all three voters held leases, and a server whose disk is full or slow gets none. The same went for a voter that had moved away.

**Fix.** The files go once a majority serves, and the group's leader has said that [the rest have their votes](ailing-servers.md). A full disk does not wait for a voter that is down either.

**Rejected.** A serving majority alone is not enough. The same test retires a replica that has lost touch with its group, which may still be the third voter.

**Tests,** which were expected failures: `test_two_full_disks_are_freed_of_their_read_replicas` and `test_retired_read_replicas_are_deleted_beside_another_servers_full_disk`.
