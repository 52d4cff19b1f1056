# W12: a partition that returns after a long outage stores dangling edges (a stated limit)

**How it showed.** By reading [H3](bug-H3-full-memory.md)'s fix, which caused it. The other partitions go on freeing slots once one has been
unable to commit for 30 s. When it returned, its edges to those slots were followed until it had swept them, even to a slot's next tenant. No hit was
wrong, since each is read from its own partition, but promise 13 forbids such an edge.

**What cannot be done.** Promise 13, read strictly, conflicts with promise 8. Let P be lost, and Q's memory be full. A client deletes vectors in Q that P points at, and inserts
others. Those writes do not need P, so by promise 8 they succeed, and Q must free the slots for that. Not to was H3. P's disks, which nobody can reach, now hold dangling edges.
Nor can P remove them before it serves. If Q is lost and P returns, P cannot learn which they are, and by promise 8 it must resume. Even with Q up, keeping
searches out of P until it has swept would outlast the grace period in a large partition. Nor would it help a P that was only cut off from Q, or
had full disks, since that keeps its leases throughout.

**Fix.** An edge is only ever followed in a replica of its far end, so that end can cancel it alone. The log entry that lets Q go on without P also
*revokes* P's edges to the slots, before any is freed (`store/src/revoked_edges.rs`). A walk drops a revoked edge before it scores or counts
it. After a hand-off it drops a remote candidate that is revoked for any partition that the baton has searched. The revocation ends when P's answer
says that all of its replicas have swept. No clock or message is needed, and nothing waits.

So the three bytes of such an edge stay in P's slab until the sweep, as a deleted record stays in its segment, but they lead nowhere. Promise 13 speaks of
every edge, and the simulator and `trellis check` count stored ones, so **that much stays a known issue.**

**Tests.** `a_revoked_edge_is_followed_neither_on_its_own_server_nor_after_a_hand_off` shows what a walk does.
`a_partition_that_returns_after_long_answers_with_no_dangling_edge` shows that every stored edge to a freed slot is revoked on every replica of that slot
until it is gone, also when the slots are reused and a replica restarts. It is not as strict as `known_issue_w12_...`, which counts stored edges, revoked or
not, and so is kept. By the argument above no fix could bring those to zero in general. `saved_writes_survive_and_no_edge_dangles_after_long_outages_of_partitions` now also looks
while partitions return. The simulator's check is unchanged, and allows no stored edge to a free slot at all.

Its faults are too short for a partition to be excused, so for one trial that took 0.1 s instead of 30. Then 23 of 150 seeds had a stored edge to a free slot.
With revoked edges left out, all of 300 seeds passed every check.

**Cost.** Format 4's arrears also hold the slots that have been sent and not answered, and walks have a copy: two bits for each missed slot, in words of 64.
A good edge that P makes to a reused slot is ignored too, until the sweep that removes it anyway. A step of a walk looks at one more list, which is
usually empty.
Measured for [the later fixes together](runs-to-d7f54cc.md#the-later-fixes), not for this one alone: a search of the stand-in takes about 5% more CPU.

**Trying to break it.** Somebody else found, by reading, no way for a revocation to end early, to stay after the sweep, or to be missed by linking,
adoption or a loaded checkpoint. A hand-off does drop good edges of other partitions, once the baton has searched an excused one. With 10 of
32 partitions excused and all slots of the others revoked, recall for 10 results was 0.998 against 0.999 (`recall_holds_while_a_third_of_the_partitions_...`).
