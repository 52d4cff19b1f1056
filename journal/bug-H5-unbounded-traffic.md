# H5: traffic between servers had no bound in bytes

**How it showed.** In three ways.

1. After a follower's disk had hung for 11 s, a healthy server built a message of up to 541 MB, and used 1,108 MiB of its 256.
2. A burst of writes on links of 100 Mbit/s began a storm of resends, in which partitions lost their leaders.
3. An idle cluster dropped a sixth of one upsert of 1,000 vectors of 3,072 floats.

**Causes.**

1. A follower holds its answers until its log has synced, and every get makes the leader send a Raft heartbeat. If an append was
   lost meanwhile, the answers begin with a rejection, which makes Raft probe. While it probes, it answers *every* heartbeat response by
   sending the same megabyte again. Hundreds arrived in one turn, and all that a turn sent to a peer was one packet. The test below
   sends 546 MB for a backlog of 10 MB without the fix.
2. An outbox sent its whole window of 1,024 messages again whenever an ack took 70 ms. Heartbeats waited behind all that, in the
   server's queue and in the kernel's, or were dropped with it.
3. The gateway's window was 128 items for each directory, whatever their size. That overflowed the connection's queue of 4 MiB,
   and a write's request is never sent twice.

**Fix.** Each sender has a window in bytes, and the windows for one server add up to well under its connection's queue.

| Sender | For one partition | For one server | When no answer comes |
|---|---|---|---|
| Raft's entries (`consensus/src/group/flow.rs`) | 2 MiB at most | 4 MiB, shared among the groups that are sending | two messages after 0.3 s, doubling to 3.3 s |
| Outboxes (`replica/src/leader/outbox_flow.rs`) | 256 KiB | 1 MiB | a probe of 8 KiB after 70 ms, doubling to 280 ms and 50 µs a byte |
| The gateway's writes, and the answers to its gets | 256 KiB | 1 MiB | a get is repeated after 0.5 s, doubling to 2 s |
| Blobs | one chunk of 1 MiB | | 1 s, doubling to 8 s while the source is up |
| Samples for a new generation | one at a time | | 1 s, doubling |

A partition may always have one message on its way, or an outbox one probe, so that none starves. So a server's bound grows by that
much for each partition that is busy.

Messages, packets and envelopes are closed at 64 KiB. Heartbeats and votes go in envelopes of their own, which overtake the data in
a connection's queue (`server/src/peers/queue.rs`), and the kernel may hold only 128 KiB that it has not sent. That queue holds 16 MiB,
and drops a message that has waited 10 s or is too long for its receiver.

The batons that wait for the search threads may take a 32nd of the memory, or 2 MiB for each thread, and those of linking as much again
(`server/src/searcher/quota.rs`). One more is dropped, and its coordinator sends another copy. Only the arithmetic of that has a test.

**What is left.** A heartbeat cannot overtake a log entry that has begun to leave, and that can be 256 KiB, so very slow links can still
lose leaders under a burst. That costs time, and the cluster recovers by itself. In virtual time, each of three servers was sent 200 vectors of 2,048
floats at once. The links dropped what had waited 10 s, as the real queue does. Each figure is from one run.

| Each link | The burst | Small writes are saved again | If the burst is sent ten times |
|---|---|---|---|
| 8 Mbit/s | saved in 7 s | at once | |
| 4 Mbit/s | saved in 22 s | at once | |
| 2 Mbit/s | fails | 72 s after it | 24 of 600 are saved, and small writes 48 s after the last |
| 1 Mbit/s | fails | 90 s after it | none is saved, and small writes 350 s after the last |

Sent afterwards in batches of ten, all the rest were saved without a failure. Smaller entries were [tried later](bug-612-stalls-and-slow-recovery.md), and were not enough.
`known_issue_h5_writes_are_saved_soon_after_a_burst_on_very_slow_links` shows the delay, and fails outright if the cluster does not recover.

The back-off for blobs and samples has no test of its own.

**Tests.** `a_follower_whose_disk_has_hung_is_sent_what_it_lacks_about_once_and_in_small_packets` and
`a_burst_on_slow_links_is_saved_and_read_back_with_little_queued_or_sent_twice` each fail without their windows.
`a_full_queue_drops_data_but_lets_a_heartbeat_go_ahead` tests the queue.

**Cost.** No format changed: an urgent envelope has the sequence number 0, which older builds accept. A turn that has both a heartbeat
and data sends one more header. One gateway can have about 1 MiB of vectors under way at each server, which may slow a bulk load of
long vectors, most of all over a long round trip. That was not measured. A server whose link is merely narrow no longer looks slow by
its heartbeats, so it loses its leases only by lagging, and keeps its leaderships.

**Since then,** 0676c2f2 replaced `quota.rs` by [one scheduler](scheduler.md). Very slow links are open as part of [612](bug-612-stalls-and-slow-recovery.md).
