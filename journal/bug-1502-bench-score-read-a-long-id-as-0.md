# Bug 1502: `bench score` read a long id as 0

**Found by** a test at scale, where it reported wrong answers that were right.

**Cause.** Replies are saved in the API's JSON, which has an id from 2^53 on as a string. Reading put that in `string_id`, which scoring ignores.

**Fix.** A saved sample's ids are read back as integers, so files that were saved earlier score rightly too.

**Test.** `a_saved_sample_keeps_a_long_id`.
