# 632: a server that is full at finalization held up drains

**Found by** an independent test of the fix of 118, which caused it.

**How it showed.** A server with no replica was below its disk's reserve when format 8 was finalized. Another server's drain then hung, in both of two runs.

**Cause.** A full server may use metadata that it has not saved, so `introductions.rs` never counted it as knowing the others. `introduced_below` then stayed 0.

**Fix.** A full server's heartbeats name the newest server in the last metadata that it did save. Counting every server that still takes deletes would have been a guess about that.
A drain still waits for one that could not save a join at all, since [118](bug-118-emptied-drained-witness.md) loses writes.

**Test.** `a_drain_does_not_wait_for_a_bystander_that_has_been_full_since_the_last_join`.
