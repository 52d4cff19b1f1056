# Bug 612: stalls on bad links, and slow recovery (partly open)

**Found by** a review of what the documents admitted. It is five separate matters. Figures are in virtual time unless they say otherwise.

## Recovery took over 10 s (fixed)
**Cause.** A server that had paused twice, or kept spiking, got no leases for 12 s, and so was not ready. A split soon after another fault counts as a second pause.

**Fix.** The penalty is 9 s for pauses, and at most 8 s for spikes, which can go on for a moment after a repair. Calling a shunned server ready was rejected: it cannot tell that its fault is over.

**Test.** `a_server_that_has_kept_pausing_is_ready_within_ten_seconds_of_its_last_pause` took 12.07 s before. Real servers on a busy host were whole within 9.3 s of each of ten faults:

    scripts/audit local -seed 2 -rows 2000 -rate 30 -for 80s -hold 6s -calm 500ms -faults split,stutter,isolate

**Cost.** A server that runs for 9 to 10 s between pauses now stalls writes at each, as one that runs for longer always did.

**What is left.** The runs that did not recover on a host with a load of 500 were not repeated.

## Writes stall past the grace period (one of seven fixed)
See [A1](bug-A1-partial-faults.md). While all servers kept stalling, one was slow only if its trips took twice as long as those stalls. Now they need only be longer by an ordinary trip
(`a_server_that_is_little_slower_than_the_stalls_of_all_is_done_without_in_time`, which was an expected failure). On a starved host a server may be done without somewhat more often.

A very slow server amid stalls still holds writes up for 2.35 s. It is found after 1.2 s, and its grants are recalled 0.3 s later. Each of these brought that within the grace period:

| Found after | Recalled after | What broke |
|---|---|---|
| 0.8 s | 0.3 s | `servers_that_are_slow_in_turn_soon_stop_deposing_each_other` |
| 1.1 s | at once | `stalls_of_a_busy_host_cost_no_lease_and_no_election` |
| 1.0 s | 0.1 s | None of the tests of failover. It was not kept: it is fitted to them, and one tick from costing a busy host its leases. |

The other five were run again and still fail. No change was tried for them.

| Case | Why |
|---|---|
| A write that a leader holds as it turns slow: 2.46 s | Only that leader knows whether it is void. Sending it elsewhere needs a record of tickets in the log, which is a new format. |
| Under `dot`, a slow server or a lossy zone | The wait is for leases on summaries, without which [searches are wrong](bug-W15-stale-long-vectors.md). |
| A zone begins to lose packets | Loss is found only by its effects, and the write may be with the old leader, as above. |
| A lossy link with only a distant relay | Two mends had already failed. |

Since then, a slow server under `dot` has been fixed too. It gets no lease on a summary once [the verdict](fitness.md) is against it, where each leader had to see it be late every 10 s
(`a_slow_server_holds_up_no_long_vector_after_the_grace_period`, which was an expected failure).
At first it was not sent hints either, and then missed an outlier that had been acknowledged.

## Very slow links (tried, and open)
See [H5](bug-H5-unbounded-traffic.md). This is how long small writes failed after a burst, in one run each. Each row adds to the one above.

| | 224 KiB/s | 256 | 288 | 384 | The burst itself, at 512 |
|---|---|---|---|---|---|
| As it is | | 89 s | | | |
| Entries of 32 KiB, and 16 of them under way | | 32 s | | | |
| An outbox's time-out allows for all that it has sent | 83 s | 32 s | 3 s | 3 s | saved in 12 s |
| Batches, packets and envelopes of 16 KiB | 22 s | 58 s | 1 s | 11 s | 20 of 600 unknown after 30 s |
| Raft stops repeating a probe at each heartbeat | 22 s | 14 s | 1 s | 1 s | 29 unknown |

So heartbeats behind entries are only part of it. The windows let several megabytes queue on a link, which takes longer than any time-out, and copies then crowd out what is new.
Far longer time-outs for outboxes passed at 256 KiB/s, but took 92 s at 224. Nothing was kept: each change only moves the edge, and all touch the path of every write.
The cure is windows and time-outs that follow a link's measured rate. Real sockets also hold about 192 KiB that no heartbeat overtakes, so those need a connection of their own.

## Two voters (tried, and a limit)
See [H19](bug-H19-two-voters.md). The fix of [114](bug-114-voters-that-nobody-chose.md) does not touch it, since a lone voter promotes whoever is ready.

A trial kept one voter until two more could join it in one step. Writes then went on after the second server lost its disk. But the first one's loss still stopped them, and the second never became ready
in a cluster of two. Worse, a write is then saved on one disk, so its loss can lose writes where today `--revive` loses none. With two servers a write either waits for both or can be lost with one.

## Inserts whose directory is lost (no fix in this design)
See [A4](bug-A4-reach-of-a-lost-partition.md). No code was tried. The live servers cannot tell these two runs apart:

1. Two of the directory's three servers are dead, and the id is new.
2. They are only cut off, with a client. They have saved the id, with a vector in their own partition, and go on serving it.

To save the insert in the first is to save it in the second. There a get on the far side then returns the old vector after the overwrite was acknowledged, which breaks promise 3. So the insert does need that partition.
Directories with five replicas would outlast two dead servers, but they share their partitions' logs, so that is a new design. A second reader agreed with this argument.
