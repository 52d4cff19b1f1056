# Log indexes decide whether a search has missed a moved vector (W9, W18)

**Problem.** An overwrite or a reassignment stores a vector in its new partition N, and then removes it from the old one, O. A search that reads N too
early and O too late meets neither copy, so O keeps a [forwarding pointer](overwrites.md#a-search-that-outlasts-the-overwrite) for a second. Four expected failures showed two holes.

- A search that outlasted the pointer was detected by its age, and a machine that is paused with its clock hides that. [Estimating the age from heartbeats](bug-W9-admitted.md#a-search-whose-coordinator-is-paused) left three cases open.
- A reassignment's pointer had no point, so [only a search that was short of vectors followed it](bug-W18-short-replies.md).

Age was only ever a stand-in. The question is whether the search read N before the vector was there, and N's log can answer that.

## The rules
1. The ack of a `Put` has an index in N's log, `there_by`. The pointer keeps it, with the index in O's log that left the pointer.
2. A baton has the earliest index at which it read each partition (`search/src/read_positions.rs`).
3. A replica that drops a pointer keeps the greatest of those indexes for each partition. A checkpoint has them for all pointers ever left, since it saves none.
4. The reply is partial if a searched replica has forgotten an index that is later than the baton's for the same partition.
5. A pointer is followed only at a replica that has applied `there_by`.
6. Each holder has its own leases confirmed. A search may come to N for the first time after O has forgotten, and a confirmation from before the move would then let a stale replica through.
7. Every pointer has its point.

The pointer's second now bounds only memory. A slow search that had read neither partition before the move is no longer partial: it meets the vector as one already in place.

**Old logs.** An ack from before format 7 has `there_by` 0, and keeps its old effect. Otherwise a replica that replays it would differ for good from one whose checkpoint covers it.
Its vector had settled before all servers were restarted, so no search needs its pointer. For the same reason a move within one partition adds nothing to the stored state,
and a loaded replica takes its checkpoint's last entry for its own forgotten index.

## What was tried
| Option | Outcome |
|---|---|
| Following a pointer lowers the baton's index for N to `there_by`, in case the id has moved on and that pointer is gone | Part of the first design, and built as one line in `follow`. **8 of 30 seeds failed** the check that searches are full in a calm cluster. A pointer can be far older than the search, most of all on a replica that has replayed its log. Nor is it needed: if the search read the third place too early, rule 4 says so. `a_pointer_of_a_move_long_ago_makes_no_search_partial` fails with it. |
| Clear the forgotten indexes when a collection is sealed, since a revival can shorten N's log | Not built: it forgets what a paused search needs. Instead a position counts revivals in its high bits, and a sealed partition is past every index. So no position goes back. |
| Confirm afresh for every batch of a sifting, and every look at an unsettled overwrite | Not built: a round trip for each. A holder confirms a replica once. From then on the baton has its index, and rule 4 guards it. |
| A hybrid logical clock | Not built. A larger stamp does not prove a later read. |
| Keep old copies until the cells have finished changing | Not built. Deletes would need two addresses, and the race returns when the copies go. |

Two things came up on the way.
- A search that is short of hits takes up every pointer, however far, and would fill its reply with those. So it now makes its second try first.
- Seed 720890 had a shadow search miss its 210 ms on the slowest network, during reassignments: one hand-off took 75 ms, and five waits for probes 71 ms. That is A14. But one wait was of a kind
  that the baton's readings could spare before, for a resolution on a server where the sifting had read other partitions. A visit now confirms those leases too (`confirm_ahead`).

## What it costs
Rule 6 costs more than was guessed. The guess was that nearly every visit probed already, since one holder's readings seldom sufficed for the next. But they did spare it some of its probes.
These are the search tests' eight engines, with one search at a time, so that no round is shared. A search makes 2.7 visits there, and each walk relied on all of its server's leases.
Every replica had a forgotten index for each of the 32 partitions.

| For each search | Before | After |
|---|---|---|
| Messages | 12.1 | 22.1 |
| Bytes sent | 4,208 | 4,366 |
| CPU in three alternating runs of 10,000, of a development build on a busy host, with no sockets | 474, 473, 566 µs | 523, 432, 599 µs |

It also makes A14 more frequent, since every visit now waits for probes. Of seeds 720000 to 720999, the one above failed. After `confirm_ahead`, so did one of seeds 730000 to 730999.
Its cells were not changing. A search with overwrites to resolve went from server to server at about 17 ms a visit, one visit took 84 ms, and its reply was partial. Before, 2 of 23,500 seeds failed so.
A lead: a visit that only resolves discovers no vector, so any confirmation from after the search began would do for it.

The other rules cost a search one atomic load and two insertions into short lists for each replica that it reads, and a lock and a lookup of each of its indexes for each that it searches.
That is lost in the noise above. A reassignment to another partition logs its vector once more.

## The simulator
Its checker excused a search whose coordinator was stalled, and any pointer across a change of cells. It no longer does. A tenth of its searches are now exact, and a full reply to one must have
every vector that is nearer than its last hit. In 219 seeds no search at all had outlasted a pointer, so a machine now begins 100 searches just before its clock stops.

| Seeds 720000 to 720399, with that checker | Searches | Partial for a pointer that was gone | Partial for any reason |
|---|---|---|---|
| By age | 944,465 | 642 | 3.9% |
| By log indexes | 937,396 | 140 | 4.1% |

A seed draws other faults once any message changes, and the last column varies from 3.8% to 4.3% between batches of 200 seeds.

The old code passed those 400 seeds too, so random runs say little about these two bugs. Scripted tests catch all ten planted ones: `no-forwarding-pointers`, `pointless-reassignment`,
`unchecked-forgetting`, `forgotten-destination`, `forgotten-departure`, `unsaved-destinations`, `latest-read`, `inherited-confirmation`, `early-follow` and `shortened-log`.
`no_search_misses_a_reassigned_vector_though_batons_are_slow_and_clocks_stop` makes the race with whole servers, and fails in all four of its seeds with `pointless-reassignment`.
None of this was tried on real processes.

## A false alarm from the new walk

With the new walk, one seed of `a_search_that_is_paused_with_its_coordinator_and_then_handed_off_is_partial` got a full reply, and three commits later it
passed again by chance. A trace of its messages showed no wrong answer. All its records were in RAM, so the baton left 0.3 ms after the search began, before the
pause, and finished 12 ms later. Only the result waited for the coordinator, and it was right for a moment between the request and the reply.
The test now leaves out searches that are answered at the instant of waking, and checks every reply against the history too.
