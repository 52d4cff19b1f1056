# Bug 1816: large columns were freed on the control thread

**Found by** an independent test of the limits.

**How it showed.** A `text` field was declared on 300,000 documents, and its keys did not all fit. For the next 50 s, 4 to 7% of another collection's searches failed, and its writes waited up to 2 s.

**Cause.** Columns that are replaced or dropped have a B-tree with millions of entries, and the thread that applies writes freed it.

**Fix.** Columns of over 4 MiB hand their contents to a thread of their own when they are dropped, whoever drops them. So that also covers a collection that is deleted and a replica that leaves.
A job in one of the node's lanes was the other way. But the room would then come back only when the job had run, and the next build needs it at once.

**Test.** `large_columns_are_freed_by_another_thread_and_give_back_their_room_at_once`.

**Cost.** The room counts as free while the memory is still being freed.
