# W15: a stale list of long vectors gave wrong full replies

[Leases](leased-summaries.md) have since replaced all that this page describes. Under `dot`, a lost partition now makes every search partial.

**How it showed.** Under `dot`, a server was cut off, paused or down while a [long vector](long-vectors.md) was saved. The partition was then lost,
together with every server that knew of the vector. The first server gave full replies without it, and passed its list on to those that restarted.
The fix of [A3](bug-A3-long-vectors-after-a-restart.md) widened this, since a list could now outlast a restart.

**Cause.** Any list stood for a lost partition, whatever its holder had missed.

**Fix** (`node/src/member/long_vectors.rs`, `lost_lists.rs`). A list counts only if its holder has had no *absence* since it came from a serving
replica, or from a server for which it counted. An absence is a restart, a pause of over 0.7 s, or the loss of more than half of the servers, or of all
others, within 10 s. Each makes a server forget its lists. Until it has new ones, its searches need those partitions.

- A server that is being cut off also sees partitions fall silent. So it neither saves a list nor vouches for it until all live servers agree on the loss.
- If all were absent, the saved lists count once half of the servers are up, with all that were up when they were saved, and none has seen the
  partition serve since.
- A vector may be saved just before the majority dies. Every serving replica now announces a change, and not only the leader, so the survivor spreads it
  at once. A server that heard an announcement and never got the list does without.

- The replicas may all die with the news. So the leader *holds* the ack of an entry that inserts a vector which belongs in the list, and later acks with it. It demands that every
  live server fetch the list, and waits for their receipts, but for 0.4 s at most (`list_receipts.rs`, `replica/src/long_vectors.rs`). A reassignment is held too, and a delete is not.
  For a second, a list that was fetched is not displaced by another replica's earlier one. A server whose receipt took over 0.2 s is still told, but is not waited for in the next 10 s,
  unless that goes for over half of the servers that have no replica.

The half is of the servers that were up lately, and not of all. Otherwise a cluster of five with one server dead would be partial everywhere after an ordinary loss.

**What is left, and why no fix keeps promises 8 and 9.** Take two runs. In the first, a partition's majority dies. In the second it is cut off from the rest, but not from
a client, who sends it a long vector. The rest have the same disks and hear the same in both, so they give the same reply to a search whose home is far from that partition.

- In the first run that reply must be full, by promise 9.
- In the second the write must be saved, by promise 8, since its partition has a majority. The vector can be as long as the client likes, so it is the best hit. The full reply is then wrong, by promise 6.

So one of the three must give way. Either every search under `dot` is partial while any partition is lost, as in [A3](bug-A3-long-vectors-after-a-restart.md), or no vector that belongs in a list
is saved until every server has it or has stopped vouching. With growing lengths that is every write, and a silent server can only be known to have stopped if vouching needs a lease from the
partition, which is the first way again. A lease from a majority of the servers would confine the refusals to the smaller side of a cut, but that is still against promise 8.

The same two runs cover the other cases.
- *The majority runs while all the rest are down*, and then dies. Once they had all restarted, e9ff9b4 said partial here, but only because it did so in A3's run too.
- *All who know die, and could not get the news out while the write was held.* That takes a cut of over 0.4 s, or a pass over the partition's graph that lasts as long,
  during which the list is not revised. A longer hold, after a slow replica has been waited for, would overrun promise 8's grace.

A server that is not waited for has its old list until it notices the loss and asks the others (`a_server_that_was_not_waited_for_gets_the_list_from_one_that_was`).

**Tests.** `node/tests/scenarios/lost_lists.rs`, with a `known_issue_w15_` test for each case. One of A3's tests wanted full replies from a cut-off server's
list and a restarted replica's. The same servers see the same if the majority outlived them and saved more, so its successor runs both, and wants partial.

**Trying to break it.** One more way was found. A list that lay in a paused server's socket was taken as new when the server resumed, since the heartbeats
beside it said that the partition was serving. The server then vouched for it, however much had been saved meanwhile. A request now carries its sender's time (`Fetch`,
new in format 4), only a serving replica answers, and an answer to one from before an absence is dropped. Test: `a_list_that_waited_in_a_socket_while_its_receiver_was_paused_is_not_used`.
Until an upgrade is finalized any server's list has to do, so that way stays open until then.

In 1,500 random runs of kills, pauses and one-way cuts on four to seven servers, no list was too short, and all servers had one again once everything was back. On real servers, none of 300
searches that waited for a paused server to resume was full without a long vector that had been saved meanwhile. Without the fix, seven of the tests fail.

The hold at first made a slow server worse than a dead one. With growing lengths every write is held, and a server 70 ms away, with no replica, more than doubled
their time for as long as it was slow. Hence the 10 s (`a_slow_server_without_a_replica_does_not_hold_up_every_long_vector`).
That in turn let one break of 0.3 s in the leader's links excuse every server, so that nothing was held for 10 s. Hence the half
(`a_vector_that_is_saved_during_a_second_short_cut_is_known_after_all_replicas_die`).
On six real servers with growing lengths, one of which paused and was then killed, no write ended unknown or was lost. In one run each on a busy host, the median write took
51 ms with the hold and 32 ms without, and 30% fewer were saved by four writers that each wait for their reply. The build with the hold was the less optimized.

**Cost.** Under `dot` only.
- Every search is partial until the partition returns, if no server can vouch: when most servers die at once (three of five), when all the others
  are paused or restarted within about 2 s of the loss, or when one of them is missing after a restart of all.
- A write that changes a list waits up to 15 ms for its revision, and two round trips to the slowest server. So do the partition's writes behind it. Most of a partition's first 128 do.
  On six real servers on a busy host, the median for such writes was 10 ms, and 9 ms before, which is within the noise. A server that is very slow, or dead and not yet missed, costs each leader one hold of up to 0.4 s in 10 s.
  If most of the servers without a replica are slow, as the fourth of four may be, every such write waits for them.
  A write whose leader dies during its hold ends unknown.
  `Demand` and `Receipt` are new in format 4, and nothing is held before it.
- After a pause, a server's searches visit every partition for a round trip.
- A change of a list is announced three times. Format 4's `Recall`, `LastSeen` and `lost-lists` have changed.

**Since then,** ffd48fd3 replaced all this by [leased lists](leased-summaries.md), and removed these files of `node` and their tests. The test is `no_list_in_use_ever_lacks_a_saved_vector_under_random_faults`. What is left is part of [219](bug-219-what-nothing-leads-to.md).
