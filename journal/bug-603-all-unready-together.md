# Every server failed `/readyz` at once

**Found.** Independent tests of replication and of operations saw all servers unready together: during a rebuild, at each create, and beside 4 lost partitions of 20.

**Cause.** A server was ready only while each replica in its placement had a lease, even one that had yet to be copied, or that no server could serve.

**Fix.** That rule now decides only when a server is first ready, which is what a rolling restart needs, and excuses a partition whose majority has been away for 10 s. Afterwards a server is
unready only if another would do better: it has stopped serving what others serve, or it reaches neither most servers nor half of the partitions. Excusing every partition that
nobody serves would have kept a cut-off zone in the balancer.

**Cost.** `/readyz` no longer shows that a partition is lost. `trellis_cluster_partitions_unavailable` does.

**Test.** `serving::a_server_stays_ready_while_a_replica_is_rebuilt_on_it`, and the three after it.
