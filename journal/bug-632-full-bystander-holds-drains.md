# 632: a server that is full at finalization holds up drains (open)

**Found by** an independent test of the fix of 118, which caused it.

**How it showed.** A server with no replica was below its disk's reserve when format 8 was finalized. Another server's drain then hung, in both of two runs.

**Cause.** `introductions.rs` never counts such a server, so `introduced_below` stays 0. Counting those that take deletes may mend it. No fix was tried, and there is no test.
118's fix stays, since that bug loses writes.
