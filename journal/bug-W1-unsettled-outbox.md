# W1 and L13: outbox messages left before their entry had settled

**How it showed.** In two of 20,000 seeds (7008347 and 7010375) a replica with a lease had an edge to a freed slot. A leader had swept, sent
`Swept` and died before its followers heard that the sweep was committed. They went on answering with the old edges, while the other
partition freed the slots. L13 was found by reading: an entry that is committed but not settled has no witness, so an old disk can undo it
after another partition has acted on its messages.

**Cause.** Acks waited for their entry to settle, and messages did not.

**Fix.** The leader holds every message to another partition until the entry that enqueued it has settled
(`replica/src/leader/outbox_sender.rs`). A new leader holds what it inherits until its own first entry has. If a client is waiting, the
entry is settled promptly. Messages to the partition itself are not held, since they go into the same log.

**Tests.** `a_leader_that_dies_just_after_a_sweep_leaves_no_dangling_edge` and
`no_partition_acts_on_another_partitions_entry_until_that_has_settled`. Both fail without the fix.

**Cost.**
- Each step of a write that crosses partitions waits for one more round trip within the directory's group, and for a sync too while one of
  its replicas is down. Background messages, such as back-edges, leave up to two heartbeats and a round later.
- When a replica of an id's directory dies, the id's writes now wait for its lease to lapse, as they already did for the vector's partition.
- No format changes. A leader of an older build still sends early.

Measured for [all the fixes together](runs-to-d7f54cc.md#the-cost-of-the-fixes), not for this one alone: the median write takes 22 ms where it took 18, beside 10,000 searches
a second, and 83 where it took 71 beside 20,000. At a low load it is unchanged. This fix is the likely cause.
