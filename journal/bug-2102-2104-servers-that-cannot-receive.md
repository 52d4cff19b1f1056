# Bugs 2102 and 2104: plans count on a server that can take nothing

**Found by** an independent test of growth and read replicas. One full disk among eight kept a new collection on three servers, whose memory then refused upserts (2102). One hung disk stopped the drain of another server (2104). Neither happened if that server was dead.

**Cause.** A generation needed room, and then the router, on every live server. And a hung server counted as a sharer, which made it the emptiest once its replicas had been rebuilt elsewhere.
So the target sent replicas there, which could never begin to move.

**Fix.** Only [takers](ailing-servers.md) are given a share, and only servers that can receive get new partitions. A generation needs its router on three servers and on every fit one, and room on a majority of each partition.
It no longer begins with fewer than three servers for its new partitions.

**Cost.** A server whose disk has no room for two of the largest replica gets no share. `status` warns if that leaves it empty.

**Tests.** `test_a_new_collection_spreads_beside_a_bad_disk` and `test_a_bad_disk_holds_up_no_other_servers_drain` were expected failures. `crates/sim/src/ailing_servers.rs` has both in virtual time.
