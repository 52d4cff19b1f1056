# A11: a batch that overtook another was dropped

**How it showed.** In the simulator's seed 9860152, at 4843b1e, a write with a deadline of 0.4 s ended unknown, although no message had been lost.

**Cause.** An outbox's batch overtook the one before it, and its destination dropped it for the gap. So it did with every later batch, until the
source sent them all again. That takes 70 ms from the last ack, and is noticed only once a round, so it took 0.17 and 0.19 s here. It happened twice in
a row to writes of one id, which wait for each other. The simulated network reorders messages at any time. TCP does so when a relay begins or ends.

**Fix** (`replica/src/leader/outbox_sender.rs`). The destination's leader keeps such a batch for up to 0.5 s, and takes it when the gap is filled. That is
the same as if the batch had been so long on its way, which the protocol allows for. A batch that is really lost still costs a time-out.

**Test.** `batches_that_overtake_each_other_need_not_be_sent_again`. Without the fix, 159 of its 1,000 writes miss their deadline of 0.1 s.

**A review** of the code found no way to apply a message twice or out of order. Kept batches end with the leadership, and each is proposed with its own epoch.
One that is over 0.5 s old is never used, but its memory is freed only when the next batch comes.

**Cost.** A leader keeps at most 64 batches and 128 KiB. No format changes.
