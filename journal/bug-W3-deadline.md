# W3: hard searches missed the default deadline (open)

## How it showed
On an idle cluster, up to 58% of searches of text embeddings with near duplicates were partial or errors at the default 50 ms, and recall
was 0.62 to 0.80. `tests/hard` had been run with a deadline of 1 s, which hid it.

## The causes, and their fixes
**The rule aimed far past its target.** Its estimate is three deviations above the mean of an ensemble. On unfamiliar data the members
disagree for ever, so the estimate stayed at 6% to 9% when nothing was missing, until the walk had earned a scan of its whole server.

We recorded walks of over 1,000 steps, counting scans as the steps that they take the time of. There the ensemble's mean was never more
than about 2.5 times too low. The *yield*, the share of the best vertices that the later half of the work found, was five or more times
the true misses. So margins now go as work grows (`budget.rs`). The model was not fitted again.

| Work | What changes |
|---|---|
| Under 400 steps | Nothing. |
| 400 to 2,000 in the whole search | The margin shrinks to a factor of 2.5, and a sixth of the yield becomes a floor. A search for one result comes to be judged as one for ten. A walk that has the results to itself gets more of the allowance. |
| 1,500 to 5,000 in one walk | A low yield may overrule the model by up to four times. |
| 30% of the deadline gone | Work counts twice. |
| 45% gone | A costly walk may use the whole allowance, unless it is for under ten results. |

A walk that could stop scans the rest of its server only if that takes under 1,000 steps, and any walk only if there is time. More on that is [below](#where-the-work-went).

**A walk whose time was up was dropped.** A costly search now keeps up to a fifth of its deadline to read and reply, ends its walk then, and
is partial unless the rule was satisfied. Slices count long codes and copies at their cost, so that they stay short.

**Among clumps, every scored vertex was shortlisted and sorted.** Each is now first tested against its own error, and most against one bound.

**Equal vectors.** Every slab of their cell looked crowded, and each vector was decoded to find that it was a copy. Once the results could be
filled with them, such slabs are skipped, and a scan drops the ties (`walk/equals.rs`).

**Hedges doubled the work** of any search that took 6 ms. See [S2](bug-S2-costly-searches.md).

A baton whose time has run out in a queue is no longer walked, which was part of H6.

## What did not work
Lowering the margin to one deviation gave Gaussian data a recall of 0.93 in full replies. On hard data that the model knows, the three
deviations are what makes its estimate right, and later holders need even more. Hence a fixed factor, and the floor from the yield.

## Tests
`crates/search/tests/searches/deadlines.rs`, on a simulated clock. The shortlist among clumps has no test of its own, since only its time
changed. `cd tests; python -m hard run --set costly` has these kinds of data, and real sentences with near duplicates.

## Cost
On real servers on an idle host, at the default deadline, none of 6,000 searches of `edited-sentences` was partial or an error, and its worst kind
had a recall of 0.996.

In one process, at k = 10, as steps and codes scanned:

| Kind | Before | Recall | After | Recall |
|---|---|---|---|---|
| `edited-sentences`, two topics | 1,260 and 133,000 | 0.999 | 620 and 41,000 | 0.999 |
| `word-sums-with-copies` | 2,300 and 302,000 | 0.998 | 980 and 60,000 | 0.984 |
| `other-modality`, foreign | 1,200 and 265,000 | 0.986 | 870 and 102,000 | 0.985 |
| `few-wide-clusters`, central | 6,900 and 1,291,000 | 1.000 | 1,800 and 102,000 | 1.000 |
| `mostly-equal`, near | 1,100 and 1,000,000 | 1.000 | 370 and 21,000 | 1.000 |
| 2M Gaussian rows of 48 dimensions | 4,000 and 1,450,000 | 0.981 | 3,900 and 834,000 | 0.969 |

We also compared 600 rows of 33 other cases, at k of 1, 10 and 100, with 200 queries each. None that had reached 0.95 fell under it, and their mean went from
0.9974 to 0.9970. The other cases were not run again. **Costly searches for one result lose most**: the worst row went from 1.0 to 0.96, and
so misses the aim of `tests/hard` that at most 0.5% be poor. The Gaussian rows are at the limit of what 50 ms can do: on a simulated slow machine, 7% of their
searches were partial. No format has changed.

Measured for [all the fixes together](runs-to-d7f54cc.md#the-cost-of-the-fixes), not for this one alone: on the stand-in, recall and searches a second are unchanged. At
20,000 a second p99 fell from 34 ms to 25, and failures from 0.33% to 0.03%.
With [the later fixes together](runs-to-d7f54cc.md#the-later-fixes), which include the measured pace, a search takes about 5% more CPU, and none was partial at 20,000 a second on 5M.

## The whole suite at the default deadline
`python -m hard run CASE --memory 3GiB --share-files`, on five servers with their files in memory. **The host was never idle**, so the first two
rows overstate what is cut short. A *row* is one kind at k of 1, 10 or 100, and zero queries are left out.

| | Cases | Rows | Under 0.95 | At k = 10: rows with a partial reply or an error | Their share of all searches |
|---|---|---|---|---|---|
| Imported, at 28a1cac, with a load of 100 to 200 on 32 cores | 100 | 1,092 | 13 | 67 of 364 | 0.5% |
| The smaller cases by upserts, with [W6's lists](bug-W6-later-groups.md) of far groups, as loaded | 45 | 531 | 8 | 14 of 177 | 0.2% |
| The worst imports again, with those lists, four clusters at a time and nothing else | 17 | 183 | 3 | 34 of 61 | 1.5% |

`standin-10m`, the set `magnitudes`, and the other cases by upserts were not run. Nor was e9ff9b4, so a row that is
under 0.95 may have been over it then.

**Mended.** In `recommendations` a tenth of the searches at k = 100 were errors. One long vector among the best has so large an error that every
scored vertex contended for the shortlist, and they were all sorted in no slice. Each is now judged by its own error, and one with 20,000 ahead of it
only if an ordinary error could make it a result. The longest slice (p99) fell from 16 ms to 4 at k = 10 and to 7 at k = 100, and recall
by 0.0004 at most. Only time changed, so this has no test.

**Mended since.** Some errors were walks that ended too late to read anything. Slices of up to 6 ms, two walks to a thread, used up a
fixed reserve of 10 ms. A thread now times its turns, and ends a walk early enough to give it, and each walk that is due with it, a last slice.
A search that is partial already makes no hand-off without time for one such turn, and a late holder ends with its first slice. Tests:
`a_walk_whose_slices_are_slow_replies_in_time` and `walks_that_run_out_of_time_together_all_reply_with_hits`. The cost is that a slow or busy thread
may cut a walk short with up to half of its deadline left.

An attack found that the measure never aged. A thread that had once been slow cut short a walk that had used half of its deadline, however much later.
It now counts for 250 ms (`a_thread_that_was_slow_a_while_ago_cuts_no_walk_short`). Under `dot`, a walk that its rule would let stop can be cut
before it has weighed the lengths, in a full reply. In 1,200 hurried searches among long vectors, no full reply lost a hit by that.

**On real servers that did not lower the errors.** Both builds ran both cases at the same time, on a host with nothing else to do. Each query was sent
twice at each k, from just after the import. So most of those errors had another cause.

| Searches | How many | Recall at 28a1cac | Partial, and errors | Recall after | Partial, and errors |
|---|---|---|---|---|---|
| `music-shingles`, speech | 3,000 | 0.980 | 188, 54 | 0.976 | 219, 63 |
| ... its other kinds | 9,000 | 0.998 | 46, 13 | 0.998 | 63, 17 |
| `edited-sentences` | 12,000 | 0.999 | 5, 4 | 0.999 | 5, 2 |

They were searches whose *last* holder replied too late, so that the coordinator had nothing, although earlier holders had found most of the hits.
By reading, a baton is not charged for the time that it lies in a socket while either thread runs a slice, so a later holder thinks that it has more
time than it does. A holder that hands a costly search on now sends the coordinator its hits, which are the partial reply if nothing better comes.
Side by side on a busy host, the 6,000 searches of `music-shingles` went from 18 errors and 86 partial replies to none and 94, and speech at k = 10 from a recall of
0.988 to 0.998. Test: `a_costly_search_whose_later_holder_is_too_late_replies_with_the_earlier_holders_hits`. It costs one message for each such
hand-off, which is new in format 4. A first holder that is too late still gives an error. Those waits are [now charged](#where-the-time-went).

**Trying to break it.** Nothing was found. Such a reply is always partial, and its hits are those that the baton carried, so a provisional vector is not among them. A search keeps
one set, under its own ticket, which goes when it ends. With every hand-off made to send its hits, 150 seeds of the simulator gave 550 such replies, and passed.
`an_earlier_holders_hits_are_the_searchs_own_and_are_sent_only_in_format_4` checks the distances among other searches, and that no older server is sent the message.

## Where the work went
Five kinds still took 8 to 15 ms of CPU, and up to 50, for a recall of 0.99 or more. A fixed beam reaches 0.96 on three of them in 2 or 3 ms, on
`word-sums-with-copies` in 8, and on `attention-keys` not even with a width of 1,024. Reads and hand-offs were a small part. Scans were most of it.

- **Each holder scanned all of its server**, although an earlier one had scanned other replicas of the same partitions. So a search of 500,000 rows scanned 800,000
  codes. The baton now lists the partitions that have been scanned, in a form that older builds ignore.
- **A walk earned that scan by first walking for as long.** It now scans as soon as the rest of its walk is expected to take longer (`work_to_come`). For the same
  reason, a walk that has almost reached its target no longer begins a scan of over 1,000 steps.
- **It expanded its whole beam after each cell of that scan.** It now expands only the best vertices, once, for the sake of the gain rule.
- **Shadow searches ran between its slices.** Background work now gives way to a suspended walk, as it does to a queued one.
- **It counted as one search in its thread's backlog**, so others queued behind it while replicas were idle. It now counts by its work.

In one process, on five servers, at k = 10:

| Kind | Steps and codes before | Recall | After | Recall |
|---|---|---|---|---|
| `music-shingles`, speech | 1,280 and 283,000 | 0.998 | 390 and 202,000 | 0.998 |
| `attention-keys`, earlier | 2,740 and 801,000 | 0.999 | 940 and 518,000 | 0.998 |
| `word-sums-with-copies`, ordinary | 1,570 and 389,000 | 0.993 | 1,360 and 230,000 | 0.992 |
| `mixed-spreads`, wide | 1,060 and 264,000 | 0.999 | 490 and 195,000 | 0.998 |
| `edited-sentences`, two-topics | 700 and 167,000 | 1.000 | 460 and 123,000 | 1.000 |
| `log-lines`, keywords | 820 and 146,000 | 0.999 | 190 and 125,000 | 0.999 |

We compared 444 rows of 37 cases with 300 queries each, among them all of the set `unseen`. The worst recall went from 0.977 to 0.977, and the mean from
0.9984 to 0.9983. Mean steps fell from 339 to 227, and codes from 93,000 to 66,000. The stand-in was not run.

**`log-lines` at k = 1** scored 0.946 because its searches were late, and so gave up their margins. Its groups are islands, of which a walk's yield says nothing.
Such a walk now scans before it is late, and a search for under ten results never takes the whole allowance. On real servers it scored 0.999.

**What did not work.** Prefetching whole rows and scanning packed slabs in place changed no time that we could measure.
Lower thresholds for thrift did not make `music-shingles` cheaper, since the model's mean is itself too high there, and they took `word-sums-with-copies` to 0.958.
The model was not fitted again.

Tests: `a_holder_does_not_scan_what_an_earlier_one_has`, `a_walk_that_is_far_from_its_target_scans_its_server_early`,
`a_late_search_for_one_result_gets_no_more_of_the_allowance` and `a_costly_walk_keeps_other_work_away_from_its_thread`. The last checks what the engine tells
its host. That the host then holds background work back has no test.

## Where the time went
With all that, 0.4% to 3.6% of the costliest cases' searches were still cut short, on five servers of one thread with four searches at once. We logged every slice and
every turn of every thread, and followed each such search. Few needed over 25 ms of CPU. The rest of their time went on these, the largest first.

- **They queued at one thread, while the threads were idle for 40% of the time.** A thread tells its backlog only to those that it sends to, and ignored its own. Now a thread that
  has a long walk, or a search that sifts, passes a new visit on to another replica (`Engine::diversion`). That is done at most twice for a visit, only if both searches have
  deadlines of up to 200 ms, if the new one has 10 ms left, and not in an overload. The baton notes it in a form that older builds ignore.
- **A long scan spent a third of its time thinning its pool,** again and again, into fresh memory. It now thins it in place, and then keeps worse codes out. A slab with clumps
  is scanned in one pass.
- **The cache was cold.** A thread takes in its reads once a turn, so beside a long walk 128 reads took 16 slices. It now keeps four times as many in flight during a slice.
  An import waits up to 5 s for each server to preload its records, if they fit. And a server whose records fit in half of its cache preloads each new segment unasked,
  which serves upserts and restarts. No message has changed: a worker counts what it preloads in its report, and the import waits while that grows.
- **Background work ran between slices.** Later upserts bring a new generation, whose reassignments took a third of the CPU. One batch of a shadow search's records took up to 5 ms.
  Linking now gives way for 40 ms to a long walk, or to a costly search's reads. A shadow search reads in smaller batches, and one in 20 ms while a client's walk is suspended.
  A record's fine score takes less time, and a client's long reranking measures up to 512 records in a turn.
- **A reply or a baton waited for the end of the turn,** which might be a slice and a background walk later. They now leave first.
- **A baton was not charged for all of its time,** so a late holder replied after the coordinator had given up. A last slice that led to no read is now charged, and so is half of
  a long turn during which the baton lay in a socket.

The stopping rule has not changed. In one process, 123 rows of the costliest cases and of the set `unseen` had the same recall as before to four places.
In two rows of `nested-shells`, one search in 500 became partial because its shortlist was cut. A shortlist may now be 40% longer for the time that is left.

Tests: `long_walks_spread_over_the_replicas_unless_they_have_time_or_are_overloaded`, `a_new_search_does_not_join_one_that_sifts`, `a_long_scan_fills_the_pool_only_once_and_keeps_its_best`,
`the_first_searches_after_an_import_find_its_records_in_the_cache`, `more_reads_are_started_ahead_of_long_work`, `a_costly_search_keeps_other_work_away_while_it_reads`,
`a_shadow_search_seldom_reads_between_the_slices_of_a_clients_walk`, `a_long_reranking_reads_several_batches_in_a_turn` and
`a_baton_that_is_read_just_after_a_long_turn_is_charged_for_half_of_it`. On real servers, `a_restarted_server_preloads_its_records_unasked` and
`upserts_are_linked_although_every_thread_always_has_a_clients_long_walk`. That replies leave before a slice, and the charge for a last slice, have no test of their own.

**Trying to break it** found three faults, which are mended.
- A search with a few milliseconds left was passed on too, and expired at the other replica. It now stays (`a_search_with_little_time_left_is_not_passed_on`).
- A shadow search that gave way also held up the long rerankings of clients whose deadlines were later than its own, for up to 2 s. They now pass it
  (`a_shadow_search_that_gives_way_holds_up_no_clients_reads`).
- A segment was preloaded only once, and an import empties the cache. So of two collections that were imported in turn, the first stayed cold. A segment is now preloaded
  again at a search's first miss in it (`expected_records_that_were_evicted_are_preloaded_again_for_their_first_search`). Those first searches are still cold.

Under steady long walks, 1,000 upserts a second were linked, and `check` ended. Servers of 256 MiB that preloaded 100 MB peaked at 207 MiB. An import succeeded when a server was
killed as its preloading began, or 5 s later if it was frozen, and among servers of e9ff9b4 and of cc1b5db4. In scans of 300,000 rows with ties, near copies or long vectors under `dot`,
recall at k of 10 and 1,000 was as at cc1b5db4.

**Cost.** An import takes up to 5 s longer. A server with memory to spare reads each segment once after it writes or loads it, and its cache grows without searches, to half of its
budget. Linking may wait 40 ms where it waited 20. A visit may take two more messages. Throughput was not measured again.

## The zero query
Only a read can show that a vector is no shorter than the rest, and taking a few hundred ties as proof would hide a shorter one in a full reply. So a replica whose
`f32` vectors are all equally long keeps the least length, in RAM (`store/src/records/bounds.rs`). A search that sifts skips the replica if that length
leaves no room for a better hit. In `unit-rows` a zero query now reads 36 records, where it read 130,000.

The cost is that such a replica reads its vectors when it is loaded, if they take up to 32 MiB. Any other of that size under `l2` reads 256 KiB. No format has changed. Tests:
`a_query_that_is_equally_far_from_all_vectors_is_answered_in_full` and `a_slightly_shorter_vector_among_unit_vectors_is_found`. The tests that need a costly
search now use lengths that differ by up to 0.016%.

## What is left
Every case but `standin-10m` was imported into five servers of one thread, with their files in memory, and searched at once. One cluster at a time had ten cores
to itself. **The host's other 22 cores were overloaded,** so it was not idle.

| | Cases | Kinds | Least recall at any k | At k = 10: searches | Partial, and errors | At k of 1 and 100: searches | Partial, and errors |
|---|---|---|---|---|---|---|---|
| Nine of the costliest | 9 | 30 | 0.984 | 14,520 | 3, 0 | 29,040 | 12, 0 |
| Others | 59 | 191 | 0.983 | 97,000 | 2, 0 | 194,000 | 6, 0 |
| Others, with builds that had only most of the fixes | 49 | 162 | 0.978 | 81,000 | 0, 0 | 162,000 | 21, 0 |
| Others, while the threads often waited for a core | 4 | 16 | 0.975 | 8,000 | 3, 4 | 16,000 | 2, 2 |

Three cases of the last row were run again with the cores free, and had no partial reply and no error. Before these fixes, on the same cores, 54 of the 1,500 searches of
`word-sums-with-copies` were cut short, 121 of 4,500 of `attention-keys`, 61 of 6,000 of `music-shingles` and 29 of 6,000 of `log-lines`. Now 0, 0, 2 and 6 were.
With its files on a disk, `attention-keys` had none in 1,494. Only `log-lines` was also loaded by upserts, and had 1 in 3,000.

- **Four kinds missed the bar at k = 10,** with one or two partial replies in 500: `mixed-spreads` new, `edited-sentences` two-topics, `rectified-1024` ordinary and
  `fleet-metrics` new-fault. We traced `rectified-1024` twice more, and had 9 cut short in 6,000 and then none. In those that we followed, the same slices took up to eight times as
  long as usual. We take that for the host, but have not shown it.
- Eight rows had 3 to 6 searches in 500 that scored under 0.5, where `tests/hard` aims at 2.
- A search that needs over 25 ms of CPU, or meets another at every replica, is cut short. With 16 at once, a quarter of those of `word-sums-with-copies` were, about as before.
  A first holder that is too late still gives an error. Collections that do not fit in the cache were not measured.
- Among dense clumps of few dimensions, as in `delivery-stops` at k = 100, one slice can take 20 ms.
- A zero query is still partial if the lengths differ by over a millionth but too little for codes to tell, if a replica is too large to measure, or with over 1,024 cells
  (`known_issue_w3_a_query_that_is_almost_equally_far_from_all_vectors_is_answered_in_full`). A length for each record would take a new format.
- Under `dot`, a negative one-hot query ties most sparse rows at zero. No code shows a product to be exactly zero, so nearly all are read. Among 30,000 rows the reply was full
  if reads took no time, and among 100,000 it was partial even so. [Bug 220](bug-220-hard-queries.md) has since mended that in part.

**Since then,** a7b6aead [replaced the walk](fast-walk.md), and removed `equals.rs`, `a_late_search_for_one_result_...` and `a_long_scan_fills_the_pool_...`. 0676c2f2 removed `a_costly_search_keeps_other_work_away_while_it_reads`.
The test of earlier holders is `an_earlier_holders_hits_are_the_searchs_own`. What is open is known issue 220, and its expected failures are named `known_issue_220_*`.
