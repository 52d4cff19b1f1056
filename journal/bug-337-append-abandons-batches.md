# Bug 337: after a rejected batch, an append abandoned those in flight

**Found by** an independent test of the clients, as a gap in the fix of 304. A field was declared during an append, and a later row broke it. The command named no id, yet 6,808 more rows took effect.

**Cause.** An error, of a batch or of reading the file, returned at once. Only refusals and unknown outcomes waited for the other batches.

**Fix.** Every failure waits for them, and the message has both the error and the ids that are unknown.

**Cost.** A failing append takes up to one write's time limit longer.

**Test.** `a_failure_waits_for_the_batches_in_flight_and_names_their_unknown_rows`.
