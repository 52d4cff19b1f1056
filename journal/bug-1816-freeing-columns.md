# Bug 1816: declaring a field that did not fit stalled and filled a server

**Found by** an independent test of the limits.

**How it showed.** A `text` field was declared on 300,000 documents, and its keys did not all fit. For the next 50 s, 4 to 7% of another collection's searches failed, and its writes waited up to 2 s.

**One cause.** Columns that are replaced or dropped have a B-tree with millions of entries, and the thread that applies writes freed it.

**Fix.** Columns of over 4 MiB hand their contents to a thread of their own when they are dropped, whoever drops them. So that also covers a collection that is deleted and a replica that leaves.
A job in one of the node's lanes was the other way. But the room would then come back only when the job had run, and the next build needs it at once.

**Test.** `large_columns_are_freed_by_another_thread_and_give_back_their_room_at_once`.

**Cost.** The room counts as free while the memory is still being freed.

## The field made the server full

With only that fix, two runs of the case failed 0 and 179 of another collection's writes, and both peaked at 1,610 MiB of 1,536.

**Cause.** Columns may grow a little beyond the size at which upserts are refused, so that the last upserts still get theirs. A build that did not fit went on to that limit too. So it made the server full
by itself, and left no room for the work. The collection was also rebalancing, and every moved point whose keys had been left out took any room that appeared.

**Fix.** After each slab, a build estimates what all builds of its fields still need. While any replica's columns will not fit, all columns keep to seven eighths of what upserts could take (`store/src/columns/room.rs`).

**Rejected.** A lower limit for every build would cost a full server its columns at each restart. Lowering it after any refused key would let overwrites wear a full server's columns away.

| One run each, on a busy host | Other searches that failed | Other writes that failed | Peak, of 1,536 MiB |
|---|---|---|---|
| Before | 13 of 2,210 | 45 of 1,301 | 1,542 MiB |
| Before, again | 3 of 2,202 | 85 of 1,541 | 1,539 MiB |
| After | 2 of 2,271 | 0 of 1,825 | 1,489 MiB |

**Cost.** A field that does not fit has an eighth fewer of its points in RAM. At a start, a build knows only of the replicas that are loading with it, so the first can take more than the lower limit.

## Installing columns held the gate

The searches that still failed had waited at the gate for over 50 ms, while the control thread computed.

**A wrong guess** was the rewriting of a slab's largest segment of lists. A profile of one such wait showed keys being removed one by one instead.

**Cause.** A build took all the changes that it had missed under one lock, as it was installed. Those are all the writes and moves of some seconds.

**Fix.** It takes them in slices of 2,048 keys, or of one change more than have come since the last, and lets searches in between any two. The former columns serve meanwhile.

**Result.** In one run on a busy host, none of 2,225 searches failed, and the longest took 16 ms. No write failed, and the peak was 1,474 MiB.

**Tests.** `columns_take_all_the_room_only_if_they_then_fit` and `built_columns_take_the_changes_that_they_missed_a_few_at_a_time_and_outrun_new_ones`. `test_declaring_a_text_field_that_does_not_fit_fails_no_other_calls` takes minutes, so it runs only if `IDLE_HOST` is set.
