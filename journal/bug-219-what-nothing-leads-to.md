# Bug 219: full replies missed what nothing leads to (in part)

**Found by** a review of what the documents admitted. Commits 57b06e82 and 98b71793 had also turned fourteen expected failures into tests of their defects.
Each is a test of the promise again. Three of W6's pass. The fourth, and those of W2, W3, W12, H5, H19 and S1, are expected failures. S8 has been fixed.

Recall below is of [blends](bug-W6-later-groups.md#small-groups), among 280,000 rows of the stand-in under `dot`, in one process.

## Lone vectors and full lists (W6)

| Case | Cause | Fix | Before | After |
|---|---|---|---|---|
| A lone vector at twice the usual squared distance | It was listed only from three times on | Each partition also lists up to 128 *strays*: its farthest vertices from 1.5 times on | 0.635 | 0.985 |
| A group of ten, while farther pairs fill the lists | Room went by distance | It goes by distance times members, up to ten | 0.872 | 0.967 |

Only a query that is *off the data* scores strays: one that is 0.7 of the way to the trigger's limit for a far query. We chose that from the blends, of which
99% are over 0.75, and the ordinary queries, of which about 95% are under 0.7. No other data went into it. Ordinary searches scanned the same codes as before.

**Cost.** A field of format 8, and up to 8 KB for each partition on each server at 96 dimensions. Ordinary data now has lists, so tests that required
an empty list require one that is empty but for strays. A whole survey reads nearly every slab. That time was not measured.
Saving strays made the rate limit put off the saving of new groups, which three tests of power cuts caught. They are not saved.

### Outliers that no list has

The [far side](bug-227-blended-queries.md) leads to some of them. If a list of groups is full and the query is off the data, a search scans 48 cells there.
These are recalls of 200 blends, with the mean codes of ordinary searches in brackets, in thousands.

| Rule | A group not listed yet | A group that 8,000 as large keep off | The same among 1M rows |
|---|---|---|---|
| The far side, as for any query | 0.71 (10) | 0.865 (14) | 0.957 (13) |
| 48 cells there, if off the data. Kept where a list is full | 0.93 (13) | 0.97 (18) | 0.975 (16) |
| Every cell, if off the data | 1.0 (26) | 1.0 (34) | 1.0 (82) |

By that last mean, about one ordinary search in fifteen scans the whole collection. In a large one those would run out of time, and promise 7 allows one partial reply in a thousand.
Saying partial without the scan breaks it too. Falling back whenever a list is full gave 1.0, but a search for a stored row then scanned 254,000 codes.
Scoring all of 80 lists, and not the nearest 48, changed no recall. None of these was kept.

**Test.** `a_faint_likeness_finds_a_group_that_as_large_ones_keep_off_the_lists`, which was an expected failure.

**Still open,** each with an expected failure: a group in the 100 ms before it is listed (0.71, but 0.999 among tight clusters), and a lone vector that farther ones keep off the list (0.835).
Holding a write's acknowledgement until every server has its list would mend the first, and has not been built.

## A power cut (W6)

A list from the disk may lack the last seconds' groups. A server now knows which lists no leader has confirmed since it started. While such a partition
is lost, a query that is off the data is partial and names it. All 200 blends then were, and 8 of 200 ordinary queries that would have been full.

**Tests.** `after_a_power_cut_searches_know_...` failed first. `no_full_reply_lacks_a_group_that_was_lost_with_its_list` was written with the fix.

## Long vectors under `dot` (W15)

[Three cases](leased-summaries.md#a-machine-that-is-paused-with-its-clock) were left.

1. **A short pause of the holder.** When a server asks for a lease, it works out when that ends by each other clock. The probes that confirm a visit's read leases must
   now come before those ends too, so no new message is needed. A replica's own list is confirmed by its read lease. Tests: `no_other_clock_confirms_...` and `no_list_of_long_vectors_is_used_...`.
2. **A paused leader.** It grants only after a Raft read. Test: `a_leader_that_was_replaced_while_its_clock_stood_still_renews_no_lease`.
3. **A holder that the next leader has not heard of.** Without a hand-over, that leader waits the leases out. This has no test.

The three tests failed first. **Cost:** a round of heartbeats for each renewal, a lease that is used for 0.55 s and not 0.6, probes for all of a holder's replicas, and up to 0.66 s for a long vector after an election.
A pause of under 1.1 s still goes unseen if the servers that are probed were paused with the holder, and all their clocks.

## Near ties

Scores are in f32, and a fine code's error left their rounding out. So among tight clusters seen from afar, recall was 0.35 in f64 and 0.78 in f32. Even an exact
search passed over what was within 5e-7 of its last hit: 0.80 among multiples under `cosine`.

Rounding now counts in such a code's error, and an exact search allows for it. Over 8 kinds under 3 metrics, exact searches then missed nothing. Others had 1.0 in f64 but for two kinds under
`cosine`, whose points are equal: 0.91 and 0.31, or 0.995 and 1.0 in the f32 that replies have. Doing the same in every sifting made a zero query among unit vectors partial, so a search that is
not exact stops reading near ties after 1,024 records.

**Cost.** Up to 400 reads for 20 in those cases. **Tests.** `the_best_of_near_ties_...` and `an_exact_search_ranks_multiples_...`, made afterwards from the failing measurements.
