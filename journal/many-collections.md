# Many small collections (bug 516)

**Problem.** An import of 2,000 rows got eight partitions. A hundred of them, all idle, failed 43 to 74% of another collection's searches on six servers that shared three cores.

**Fewer partitions.** Once a cluster has three times the partitions that one collection usually gets, a collection gets one for each 100,000 rows (`Shape::beside`). Growth goes by the same rule.
To give every small import one partition was the other option. But a cluster's first collections are often its only ones, and three servers would then take all their searches. Most tests of real servers also rely on small collections that span servers.

**What an idle replica costs.** Six servers of 9adb3ad8 had 1,000 collections of one partition, so each had 500 replicas. The host was busy.

| One server's control thread | Cores |
|---|---|
| Idle | 0.21 to 0.23 |
| While another collection takes 1,200 searches and 180 writes a second | 0.47 |

| In the second case | Share of that thread |
|---|---|
| Polling every replica in every turn | 24% |
| The groups' heartbeats and leases | about 30% |
| Summaries | 10% |
| Copying the view, readiness, and the like | most of the rest |

**Not applied at first: resting replicas** ([the patch](many-collections-resting.patch)). A replica that has had no event for 2 s is polled once in 100 ms, unless it asks for an earlier turn, and over 400 partitions are reviewed as seldom as over fifty servers are.
It passed 32 seeds of the simulator and the write path's tests, and its gain was not measured. But `a_bad_block_in_any_file_of_an_unloadable_survivor_costs_only_its_own_records` then finds that no damaged file costs a record, where it expects one or two to. That was not traced.

**Applied: polling by an agenda** (`replica/src/partitions/replicas.rs`). It has no period of rest: any replica is polled only after an event, when it has asked to be, or once in 100 ms. Summaries look only at the replicas that hold an ack,
and over 400 partitions are reviewed as the patch had it. On a busier host than that of the first table, each from one window of 4 s:

| One server's control thread, in cores | Idle | Beside 1,200 searches and 180 writes a second |
|---|--:|--:|
| With the agenda alone | 0.23, 0.26 | 0.32, 0.31 |
| With the summaries and reviews too | 0.19 | 0.22 |

Two thirds of what is left are the groups' heartbeats and leases, at 25 µs for a replica and tick.

**Not built: groups that stop their heartbeats.** Their leases would lapse, and every client and baton goes by who holds one. Leases would have to be renewed for all of a pair's groups at once, by the servers' heartbeat, and each grant's floor and end derived from that.
That is a new protocol for the model checker, and by the profile it saves under a third. Heartbeats at every third tick would save a fifth, and halve the stall that a lease outlasts.

**Left.** A name is found by comparing it with every collection's, which took 3% of a search thread for the last of 1,000. A changed summary copies the view of every collection.
