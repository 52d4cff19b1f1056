# Bug 902: searches by different vectors disagreed until a write was saved

**Found by** recorded histories of points with two dense vectors. It was the last part of [a write's two ends](bug-1006-1101-1102-3004-a-write-with-two-ends.md).

**Symptom.** A search by the first vector, or a count, showed a write, and a later search by the second returned the old point. In one record, 444 of 131,756 values broke the rule that takes all graphs as one register.

**Cause.** The head has each write before its siblings, and their searches had no way to know.

| Option | Verdict |
|---|---|
| A search waits for each hit whose write is unsynced | A write that waits for a dead replica's lease takes 1.1 s, so searches near it would break promise 7. A count shows a delete by *lacking* a point, and has nothing to wait for. |
| Counts wait for all unsynced writes | Built, and dropped. It mends counts alone, and must give up when a sibling is lost. |
| A sibling's search checks every hit with the head | A round trip more for every search, and each needs the leaders of up to `k` directories, which breaks promise 9. |
| Siblings first store the new vector as provisional | It needs a resolution across collections inside the engine. |
| **Siblings first mark the old copy, and only a marked hit is checked with the head** | Chosen. Searches that meet no write pay nothing, and the engine is unchanged. |

**Fix.** From format 10, the head's directory holds a write of an existing id until every sibling has marked its copy as *doubted* (`directory_owner/doubts.rs`). The mark is an ordinary change of payload, which sets one bit.
A record's header repeats the bit, so a hit shows it without its payload being read. The coordinator peeks at the head for such hits, and rescores, refilters or drops them (`query/doubts.rs`). If that leaves too few, it searches again for more.

**Why it holds.** The head is the one register, and a sibling only ever copies it.
- The marks have settled before the head's write begins. So if a search reads an unmarked copy, the head had that point at some moment of the search.
- Only a sync takes a mark away. It holds the sibling's queue from before it reads the head, and that read waits in the head's queue from before the marks are asked for. So it comes before the mark, or sees the write.
- A deposed leader's held write cannot commit. If the layout has changed meanwhile, the write is sent again.

A sibling can still *lack* a point that the head has shown, as promise 3 allows of an unacknowledged write. Gets wait for the siblings, so it never lacks what they have shown.

**Costs.**
- Overwrites, changes and deletes in a collection with several dense vectors make one more write in each sibling. Inserts, and other collections, make none.
- A search by a later vector whose hit is being written takes a peek more, and sometimes a second walk. Without the head's partitions for that id it is partial. A search among listed ids, or by an id, reads the head.
  No walk gives over 1,000 hits, so a search for nearly that many can only try again, and is partial if hits keep being dropped.
- A write that is refused after some sibling has marked its copy leaves the mark until the id's next write. Searches that meet it pay for the peek.
- At first a mark wrote its whole record again, as in the table below. It [no longer does](bug-4202-deletes-fill-a-nearly-full-disk.md).

Two clusters of three servers ran side by side on a busy host, with 3,000 points of two vectors of 32 floats, and one client. These are medians of one run, in ms:

| | Insert | Overwrite | Change | Delete | 500 overwrites | Search by the second, beside overwrites | Its p99 |
|---|---|---|---|---|---|---|---|
| Before | 11.8 | 19.8 | 11.9 | 13.6 | 434 | 1.26 | 7.7 |
| After | 11.8 | 25.9 | 18.3 | 25.3 | 474 | 1.16 | 12.5 |

None of those 1,500 searches was partial. A new record, of five servers under faults for 130 s, broke the rule of one register in none of 93,753 values.

**Tests.** `test_no_search_goes_back_behind_a_search_by_another_vector` and `test_a_search_has_the_next_nearest_in_place_of_points_that_another_has_shown_to_be_gone` fail without the fix. The simulator's writers of named vectors now race with peeks too.
