# W9: three wrong answers that the documents admitted

## A search that outlasts a forwarding pointer
**Cause.** A pointer is dropped after a second, or when 4 MiB of later vectors have pointers, and none is saved. A search that passed the
new place before the overwrite, and reached the old one after that, lost the id and was still full.

**Fix.** A replica notes the time of the latest removal that has no pointer: when it drops one, and when it loads a checkpoint. A search
that is older than that is partial. A baton is not charged for time on the network, so the holder also reports how far back its pointers
go, and the coordinator compares that with the search's age by its own clock.

**Test.** `a_search_that_outlasts_a_forwarding_pointer_has_the_id_or_is_partial`. `a_search_whose_forwarding_pointer_is_crowded_out_...` tests overflow.
Loading a checkpoint is not tested.

**Cost.** A search that takes over a second while ids are overwritten is partial, even if none of them was near it. So is one that began
before a replica that it uses was loaded. The report is new in format 4. Until then only the baton's own age is used.

## A count that was called current
**Cause.** Servers answer a status poll at different moments, and a vector that is reassigned in between is counted twice or not at all.
The earlier fix distrusted a poll only if it took over 50 ms, and only if the answering server knew that the cells were changing. Neither
bounds the error.

**Fix.** Each replica reports the layout version that it has applied. A count is current only if those versions show that no vector can
have been reassigned during the poll. No clock is involved.

**Test.** `a_count_that_is_called_current_is_exact_however_vectors_move`.

**Cost.** `count_is_current` is false for as long as a generation reassigns vectors. The version in a report is new in format 4.

## A machine that is paused with its clock: narrowed, and still open
It wakes with a lease that its own clock says is good, while the others have waited it out and saved a delete. Leases use `CLOCK_BOOTTIME`, which
counts through a stopped process and a suspended machine, but not through every pause of a virtual machine or a restored container.

**Fix.** The server now heeds the two signs that it can get. Neither can lengthen a lease or shorten a grant.
- *A peer's clock.* A heartbeat's echo says when one of this server's arrived there. If a later heartbeat shows that far more time has passed for the peer
  since then than has passed here, the server drops all its grants (`Peers::shows_clock_stopped`). Delays cannot feign that. So stale answers end
  with the first heartbeat from any peer.
- *The date.* If it gains 40 ms on the clock, searches use no lease that was asked for before (`server/src/searcher/date_watch.rs`). Each search thread
  looks before each turn, so a machine that is told the time as it wakes gives no stale search at all, even if it is cut off. A date that was merely
  set looks the same, and must not show. So grantors are asked to answer at once, and searches wait for that, for up to 20 ms.

A client's or a baton's time was not used. It would have to be compared with this server's, and then a wrong date would stop searches.

**Tests.** `a_server_that_was_paused_with_its_clock_stops_answering_once_it_hears_a_peer`, `a_lease_that_is_in_doubt_is_renewed_in_one_round_trip`, and the
two in `date_watch.rs`. No real virtual machine was paused.

**Cost.** One byte in each group's heartbeat, in format 4, and three readings of a clock in each turn of a search thread. Before the upgrade is
finalized a grant takes up to 100 ms, so if all servers' dates jump ahead at once, searches can be partial for that long.

**False alarms.** Somebody else looked for these. A heartbeat raised none in the tests of consensus, unless it was garbled, nor in 35 of the simulator's
tests, whose clocks drift by 4% either way and which restart servers. Nor did it on four real servers on an overloaded host, while one was stopped for up to
1.75 s at a time. While all their dates jumped ahead 11 times, all of 13,303 searches were full. The audit's part `clocks` had no breach and no miss.

**What is left.** If all of its clocks stood still and no heartbeat has reached it, nothing on that machine differs from a run with no pause. So no
rule that answers from local state alone can be right in both runs. Every search would have to hear from a majority of each partition that it uses, or
writes would have to wait for a silent replica without limit, so that one dead server would stop them.

So with leases, promise 3 conflicts with promise 8: a dead server and a paused one look the same to the others, who must go on saving deletes without it.

Without leases it does not, and so a fix is possible, at a price. It was built and measured earlier ([read-leases.md](read-leases.md#against-a-quorum-barrier)). It took 1.6 times
the CPU, and missed the rated load. It was not tried again. `known_issue_w9_...` shows the stale answer.
