# W9: three wrong answers that the documents admitted

The two fixes below that go by a search's age have been [replaced by log indexes](moved-vectors.md), which closed what was left.

**How it showed.** The documents admitted all three. A search that outlasted a forwarding pointer could lose an overwritten id and still be full.
A count that was called current was once 9% short. A machine that was paused with its clock gave stale answers for a second. A fourth was found
while the last was being mended: a search that such a machine was coordinating could outlast a pointer unnoticed.

## A search that outlasts a forwarding pointer
**Cause.** A pointer is dropped after a second, or when 4 MiB of later vectors have pointers, and none is saved. A search that passed the
new place before the overwrite, and reached the old one after that, lost the id and was still full.

**Fix.** A replica notes the time of the latest removal that has no pointer: when it drops one, and when it loads a checkpoint. A search
that is older than that is partial. A baton is not charged for time on the network, so the holder also reports how far back its pointers
go, and the coordinator compares that with the search's age by its own clock. That age counts from the search's start, and not from its latest hedge.

**Test.** `a_search_that_outlasts_a_forwarding_pointer_has_the_id_or_is_partial`. `a_search_whose_forwarding_pointer_is_crowded_out_...` tests overflow, and
`a_hedge_does_not_make_a_search_...` a hedge.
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

## A machine that is paused with its clock
**Cause.** It wakes with a lease that its own clock says is good, while the others have waited it out and saved a delete. Leases use `CLOCK_BOOTTIME`, which
counts through a stopped process and a suspended machine, but not through every pause of a virtual machine or a restored container. Nothing on
that machine differs from a run with no pause, so every answer has to hear from another server.

**Fix.** A grantor stops waiting for a holder only when its own clock passes the end of the grant. So a grant now says when that is, and a lease counts
only once it is *confirmed*: enough grantors to make a majority have read their clocks after the request began, and had not got so far
(`types/src/grantors.rs`). Only readings of one clock are compared. Any peer's clock would show that one machine was paused, but not that two were
paused together. A grantor's is right however many were.

| Answer | How it is confirmed |
|---|---|
| A search | Each holder probes grantors of the replicas that it has read, while it reads their records. No hit leaves it before they answer (`search/src/lease_checks.rs`). |
| A count | Each server's reply to the status poll has its clock, so no message is added. |
| A description, or a refusal by the schema | The replica's lease must have been renewed since the lookup came. |
| A get or a list of a sealed collection | By a Raft read, as all other gets and lists were already. |

A voter of three needs one of the other two, and a read replica needs two. One or two voters need nobody, since nothing settles without each of them,
unless they have logged a change of members.

A probe names no partition, so one answer serves all that two servers share. It also serves all visits that began before it was sent, and the baton keeps the
reading for later visits. Probes pass between search threads, so they need no turn of a control thread. After 3 ms the other grantors are asked too. A visit that cannot
be confirmed is abandoned, and the search goes on elsewhere, is partial, or fails at its deadline.

Two earlier signs still end a woken server's leases, and are all that protects it before format 6:
- *A peer's clock.* If a heartbeat shows that far more time has passed for the peer than here, the server drops all its grants (`Peers::shows_clock_stopped`).
- *The date.* If it gains 40 ms on the clock, searches use no lease that was asked for before (`server/src/search_threads/date_watch.rs`). A date that was merely
  set looks the same, so grantors are asked to answer at once, and searches wait for that, for up to 20 ms.

Neither raised a false alarm under drift, restarts, or stops of up to 1.75 s. While all dates jumped ahead 11 times, all of 13,303 searches were full.

**Tests.** `sim/src/paused_machines.rs` wakes one machine, two together, and a read replica with a voter, while they are cut off from the rest. `planted/trusted-clock.patch`
takes the fix out. In two seeds of five, a random run's stalls stop the clock too. The tests of consensus check after every event that a replica whose
grantors would confirm it is up to date. `search/tests/searches/leases.rs` searches with grantors that are frozen, down or restarted. The sealed collection has
no test with a pause. A grant's floor is now checked for the lease and again for its grantors, so `planted/grant-without-floor.patch` has to take out both.

One of three real processes was also stopped and cut off, with its clock and its date held back by a patch of its vDSO. At cc1b5db it then returned a
deleted vector in a full reply, described a dropped collection with a current count, and refused a query by that collection's schema. Now each is an error.
No real virtual machine was paused.

**Cost.** Format 6, and a round trip in each visit. [On an idle host](runs-to-d7f54cc.md#confirming-leases) a search takes about a quarter more CPU and 1 ms longer, and a cluster answers
a quarter to a third fewer flat out. At 20,000 a second ten servers with 3M vectors now fail 0.2% to 1.1%, where they failed 0.03% at most. [With 10M](runs-to-d7f54cc.md#load),
and the other fixes since cc1b5db, they fail 8% to 11%, where they failed 0.4% to 8%. The quorum barrier that was
[built earlier](read-leases.md#against-a-quorum-barrier) took 1.6 times the CPU.

On a crowded host it costs more, since a visit waits until other processes get a core. At a load average of 60 to 85, under the audit's single faults on three servers, late replies
outside the grace period rose from 1 in 3,936 to 13 in 3,811. Four overloaded servers there gave 170 to 260 full replies a second, and 400 to 560 before.
Shedding does not count the wait for a probe.

A server that hears none of a partition's other voters now stops answering for it at once, and not up to a second later. So a search also waits while
those that are left all stall. The same happens for up to a second if its link to one is cut while it reaches the other by way of that one. A description takes a round trip.

## A search whose coordinator is paused
**Cause.** A coordinator measures a search's age by its own clock. If it is paused with that clock, the search can outlast a forwarding pointer
unnoticed, and lose an id that was overwritten during the pause.

**Fix.** Each later holder works out the search's start by its own clock (`search/src/peer_clocks.rs`). The baton already had a reading of the coordinator's clock,
which is now taken when the search begins. And the echo in each heartbeat says what that clock read when a heartbeat of the holder's arrived. The holder takes the
last such trips from *before* the reading, and adds the time that has passed since by the coordinator's clock. A pause after the trip can only make the search seem
older. Silence does not, so it does not matter that distant servers seldom exchange heartbeats. The best of four trips is used, in case some were delayed.

A search that is older than a pointer that has gone is partial, as before. One whose pointers are all still there follows them, and is full.

**Tests.** `a_search_that_is_paused_with_its_coordinator_loses_no_overwritten_id` pauses it for 1.15 s to ten minutes, during its reads or after them, with and without
a heartbeat before the baton. `a_search_whose_coordinator_is_paused_at_any_hand_off_...` tries every coordinator. `a_search_that_is_paused_with_its_coordinator_and_then_handed_off_is_partial`
does it in the simulator, with real heartbeats. No real process was paused for this. That a second visit looks at older pointers after a pause has no test of its own.

**Cost.** No message and no format. A server keeps up to 600 trips, of 16 bytes, for each peer. A search seems older by a heartbeat's time on the way, which matters only
just after a replica was loaded or its pointers were crowded out. While ids are overwritten, searches that a machine begins just after it wakes can be partial until its next heartbeat.
In 200 random runs, with 2,180 faults and 422,987 searches, the new rule marked 175 batons partial. By its estimate 166 of them were over 1.1 s old.
After a long silence, a coordinator whose clock is slow makes new searches seem older by its drift, until the next heartbeat. So some can be partial just
after a stop of 14 s if two clocks are 10% apart, or of three hours if they are 0.01% apart.

**What is left.** In these cases only the coordinator's own measure counts. The tests `known_issue_w9_...` show the first three.
- The holder has no trip from before the search, because it restarted during the pause, or because the search is older than all 600. To call all such searches
  partial would hit healthy ones whenever a server has just started.
- The collection's cells are changing. A hand-off then drops the baton's readings, because they would confirm leases too early. Keeping the start apart needs a new format.
- The holder was itself paused with its clock, within four trips before the search. A trip from before that pause makes the search seem younger by its length.
- Format 6 is not finalized, so the baton has no readings. Or the holder runs an earlier build, which ignores the reading, or the coordinator does, which takes it only at the first hand-off.

The estimate also allows for drift only over the search's age, and not over the time since the trips. A coordinator whose clock is 10% fast can so hide up to 50 ms of a pause,
or 250 ms from a distant server, and more in a cluster of over 60 or after lost heartbeats. Allowing for that would make healthy searches partial after each move of a replica.

**Since then,** 2b4aaaba replaced `peer_clocks.rs` by [log indexes](moved-vectors.md).
