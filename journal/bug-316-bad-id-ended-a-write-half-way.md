# 316: a bad id ended a Python upsert half way

**Found by** an independent test of the clients.

**How it showed.** The last of 8,001 ids was a Latin-1 file name, as `os.listdir` gives it. `upsert` raised a bare `TypeError` with 5,120 points saved.

**Cause.** String ids were first encoded when their batch was sent.

**Fix.** `as_id` encodes each, and checks its length, before anything is sent. It is the function of [305](bug-305-python-deleted-other-ids.md).

**Cost.** One more encoding of each string id, which was not timed.

**Test.** `test_what_is_no_list_of_ids_is_rejected_before_anything_is_sent`.
