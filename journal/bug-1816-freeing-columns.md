# Bug 1816: large columns were freed on the control thread (fixed in part)

**Found by** an independent test of the limits.

**How it showed.** A `text` field was declared on 300,000 documents, and its keys did not all fit. For the next 50 s, 4 to 7% of another collection's searches failed, and its writes waited up to 2 s.

**One cause.** Columns that are replaced or dropped have a B-tree with millions of entries, and the thread that applies writes freed it.

**Fix.** Columns of over 4 MiB hand their contents to a thread of their own when they are dropped, whoever drops them. So that also covers a collection that is deleted and a replica that leaves.
A job in one of the node's lanes was the other way. But the room would then come back only when the job had run, and the next build needs it at once.

**Test.** `large_columns_are_freed_by_another_thread_and_give_back_their_room_at_once`.

**Cost.** The room counts as free while the memory is still being freed.

**What is left.** The case ran twice on a busy host, and passed once, narrowly. The bug stays open.

| Run | Other searches that failed | Other writes that failed | Peak, of 1,536 MiB |
|---|---|---|---|
| 1 | 43 of 2,177 | 0 of 1,412 | 1,610 MiB |
| 2 | 73 of 2,176 | 179 of 1,207; the longest took 0.74 s | 1,610 MiB |

The last write that failed was refused for memory, and the last search had missed its deadline before it began. Neither cause has been traced. Columns may grow a little beyond the size at which upserts are
refused (`columns_stop_at_bytes`), so a build that does not fit can by itself make a server full. Freeing and trimming also lock the allocator's arenas, which searches share.

**Test** of what is left, expected to fail: `test_declaring_a_text_field_that_does_not_fit_fails_no_other_calls`. It takes minutes, so it runs only if `IDLE_HOST` is set.
