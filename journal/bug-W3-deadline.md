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
| 45% gone | A costly walk may use the whole allowance. |

A walk that could stop scans the rest of its server only if that takes under 1,000 steps, and any walk only if there is time.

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

Measured for [all the fixes together](../docs/benchmarks.md#the-cost-of-the-fixes), not for this one alone: on the stand-in, recall and searches a second are unchanged. At
20,000 a second p99 fell from 34 ms to 25, and failures from 0.33% to 0.03%.
With [the later fixes together](../docs/benchmarks.md#the-later-fixes), which include the measured pace, a search takes about 5% more CPU, and none was partial at 20,000 a second on 5M.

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
hand-off, which is new in format 4. A first holder that is too late still gives an error. Charging those waits was not tried.

**Trying to break it.** Nothing was found. Such a reply is always partial, and its hits are those that the baton carried, so a provisional vector is not among them. A search keeps
one set, under its own ticket, which goes when it ends. With every hand-off made to send its hits, 150 seeds of the simulator gave 550 such replies, and passed.
`an_earlier_holders_hits_are_the_searchs_own_and_are_sent_only_in_format_4` checks the distances among other searches, and that no older server is sent the message.

**Still open**, by the last row of the first table in this section, which came before these changes:

| Case, kind | k | Recall | Partial, and errors, in 500 |
|---|---|---|---|
| `music-shingles`, speech | 10 | 0.923 | 70, 35 |
| ... | 1 | 0.948 | 40, 24 |
| `attention-keys`, earlier | 10 | 0.983 | 46, 3 |
| `word-sums-with-copies` | 10 | 0.956 | 21, 9 |
| `mixed-spreads`, wide | 10 | 0.985 | 18, 5 |
| `edited-sentences`, two topics | 10 | 0.995 | 2, 2 |
| `log-lines`, keywords | 1 | 0.946 | 3, 1 |

- Such searches take 15 to 40 ms of CPU on a busy host, and four were sent at once to servers of one thread. Given time, most score 0.998, so the rule
  still aims too high for them. But `log-lines` misses in full replies, so the margins cannot simply be cut. That needs a new fit, which was not tried.
- A zero query is partial because only a read can show that a vector is no shorter than the rest. Taking a few hundred ties as proof would hide
  a shorter one in a full reply (`known_issue_w3_a_query_that_is_equally_far_from_all_vectors_is_answered_in_full`).
