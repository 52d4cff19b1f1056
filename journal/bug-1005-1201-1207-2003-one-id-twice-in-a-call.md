# Bugs 1005, 1201, 1207 and 2003: one id twice in a call

**Found by** independent tests of the write path and of the clients, and by a review.

| Bug | How it showed |
|---|---|
| 1005 | A gRPC `Merge` had two rows of one id. Both were `saved`, and the first one's members were lost. |
| 1201 | Python's `set_payload` made `seller.banned` after `seller`, whichever row came first. |
| 1207 | A sound change was refused for good, since another of its id was unsound. A stale one was called `saved`. |
| 2003 | 900 small changes of one id failed the whole call, as one payload of over 64 KiB. |

**Cause.** The gateway kept one task for each id. So four places above it each guessed what several writes come to, and all of an id's items shared one outcome.

**Fix.** The gateway alone deals with a repeated id, in rounds: [repeated-ids.md](repeated-ids.md). `keep_newest` and both functions named `combined` are gone.
Python sends every row, with all of an id's rows in one part, and sends none after one that is unknown.

**Tests.** `a_batch_ends_as_its_writes_would_one_by_one` compares seeded batches of every kind of write with single calls. `tests/test_repeated_ids.py` has the four cases on real servers.
