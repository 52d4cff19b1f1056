# Bugs 1001, 1008 and 1103: the head committed writes that a sibling refused

**Found by** independent tests of the write path, and of recorded histories under faults.

**Symptoms.**
- 1001: with full memory, upserts that gave points their second vector ended unknown and never finished. Those ids could not be deleted, and past 8,192 of them no id of the directory could.
- 1008: a hand-over of the directory waited for such writes, and held the gets and deletes of other ids.
- 1103: with a sibling's partition lost, deletes ended unknown. Their repeats filled the gateway's window, and writes that needed no lost partition were refused as overload.

**Cause.** Admission knew neither where a sibling's old vector was, nor whether it had one. The sibling then judged the write again, and its refusal was retried for ever.

**Fix.** The head's directory admits a write for every graph (`directory_owner/admission.rs`), from the old and the new record. A sibling takes a sync whatever its memory says.
A write that began just before a fault can still be stuck. Then its id's later writes are refused at once, with the sibling's reason, and the hand-over lets go of its range. Retries have rounds of their own, and deletes pass the cap on unsynced ids.

**Tests.** `it_is_the_head_that_refuses_an_overwrite_which_is_an_insert_in_a_sibling`, `a_write_whose_old_second_vector_is_out_of_reach_is_refused` and `writes_behind_one_that_is_stuck_are_refused_at_once`.
For 1008, `a_hand_over_that_waits_for_stuck_writes_holds_no_other_id`.

**Cost.** While any partition of the cluster lacks a leader, disk space or memory, an overwrite or a delete in such a collection first fetches the old record. Otherwise it costs nothing. Syncs that are under way when memory fills are stored beyond the limit.
