# Bugs 1804, 1810 and 1814: a list cost as much as its whole slab

**Found by** an independent test of the limits.

| Bug | How it showed |
|---|---|
| 1804 | One call deleted 5,000 documents of 200 words. The cluster lost its majorities, and other keys' writes failed. |
| 1810 | A search with 40 circles, among points with 200 places each, held a server for 4.3 s. |
| 1814 | A search with an `any` of 10,000 groups, among points with 5 each, made other keys wait for seconds. |

**Cause.** A slab kept the keys of all its lists in one array, in the order of the keys. Nothing led from a slot to its own. So removing a list passed over the
array, adding one moved half of it, and testing a vertex searched it once for each span. A list was rewritten even if only another member had changed.
A log entry was bounded by its bytes, though a delete takes a few bytes however many keys it removes.

**Fix.** `store/src/columns/lists.rs` replaces the array.

- The keys lie in a few sorted segments, each over 16 times the next, as in an LSM tree. A removed list is marked, and a segment is rewritten once a quarter of it is dead.
- Each slot has the positions of its keys. A test skips along the slot's list and the filter's spans by turns, and stops at the first key that passes. An unchanged list is left alone.
- Each block of 1,024 keys has a mask of its slots, so a wide range or area is selected a block at a time. If many keys remain for few undecided slots, those are tested one by one.
- A leader asks its columns how many keys each message removes, and ends an entry at 16,384. It splits a batch to do so. That needs no new format.

**What else was weighed.** Positions of two bytes would save two bytes a key, but need segments of at most 65,536 keys, and so six or more searches for a slab of documents.
Keys by slot, with an index by key, are as small, but a sparse search would then miss the cache for every term that it finds. Neither was built.
The first version had no masks. It selected a slab by a large circle in 1.5 ms, and the case of 1810 still held a server for 0.9 s.
It also searched a slot's scattered keys directly, which made one value in a long list 2.7 times as slow to test as before.

**Tests.** `store/src/columns/lists/tests.rs` counts the keys that each operation passes over, and compares the lists with a model.
`an_entry_takes_only_so_many_keys_out_of_the_columns` counts the points that each entry removes.

**Cost.** A key in a list takes 14.5 bytes, up from 10. Selecting a slab by a few values of a list takes 1.1 to 1.5 times as long. Fields without lists are as they were.
A server of 256 MiB took 124,000 documents of up to 70 terms before it refused more, and had taken 180,013. Each was one run, and they are not alike:
the earlier server ended 20 MiB larger and its facets were 30 times slower, probably since many of its points had found no room in the columns.

The old and the new columns ran by turns in one process, on slabs of 1,700 points that were filled one by one. The figures are nanoseconds of the thread's CPU time,
before → after, in the `dev` profile on a busy host. Tests are the best of five or nine runs. Writes ran once, and include parsing the payload.

| | One integer | One place | 5 integers of 1,000 | 5 of 200,000 | 250 words (Zipf) | 200 places |
|---|---|---|---|---|---|---|
| Bytes a point | 18 → 18 | 16 → 16 | 66 → 93 | 136 → 162 | 2,404 → 3,086 | 2,205 → 2,911 |
| Insert | 1,565 → 1,617 | 1,392 → 1,388 | 4,495 → 4,307 | 3,548 → 4,517 | 374,155 → 87,486 | 267,109 → 143,943 |
| Set the same again | 342 → 359 | 666 → 694 | 34,523 → 1,009 | 32,135 → 973 | 1,466,830 → 20,338 | 1,546,216 → 108,055 |
| Delete | 698 → 728 | 988 → 924 | 22,462 → 2,688 | 22,446 → 2,964 | 972,442 → 96,802 | 881,786 → 12,919 |
| Vertex: one value, or a small circle | 29 → 29 | 17 → 18 | 292 → 164 | 87 → 110 | 190 → 204 | 692 → 298 |
| Vertex: a range, or a large circle | 17 → 17 | 45 → 44 | 385 → 169 | 90 → 59 | 288 → 64 | 935,740 → 861 |
| Vertex: any of 10,000 | 33 → 33 | | 7,549 → 1,366 | 296,104 → 935 | 485 → 1,038 | |
| Slab: one value, or a small circle | 487 → 496 | 619 → 615 | 885 → 1,139 | 788 → 976 | 806 → 972 | 2,792 → 3,316 |
| Slab: a range, or a large circle | 763 → 756 | 14,834 → 14,957 | 1,358 → 2,064 | 525 → 569 | 103,979 → 2,800 | 3,274,445 → 91,010 |
| Slab: any of 10,000 | 3,753 → 3,934 | | 20,101 → 30,721 | 330,428 → 357,422 | 738,896 → 945,410 | |

**What is left.** A search's slices count conditions and slabs, and not keys. So one condition can still cost a slab of long lists about a millisecond between two pauses.
A replica that is catching up applies all the entries that it has been sent in one turn.
