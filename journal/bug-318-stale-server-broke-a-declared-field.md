# Bug 318: a paused server saved a write that broke a declared field

**Found by** an independent test of the clients. An integer field was declared while one server was paused. A string in that field, sent to that server afterwards, was saved in 6 of 9 rounds.

**Cause.** Only the gateway checked types, against its own copy of the metadata, and a declaration waited only for live servers.

**Fix.** In a collection that has declared a field since it was created, the directory's leader checks types too. Its own copy may be stale as well, so a declaration raises every partition's fence, as a switch
of an alias does. A leader takes no payload while its copy is older than its fence.

**Rejected.** A lookup before each write with a payload: a round trip for every such call. Having a server distrust its copy after a silence: a machine that is paused with its clock notices none.

**Cost.** In such a collection each payload is parsed once more, on the leader's control thread. That has not been measured. Declaring a field waits for every partition's majority, and gets 504 without one.
The fix needs format 8, and covers collections that declare a field from then on.

**Test.** `test_a_server_that_was_paused_saves_no_write_that_breaks_a_declared_field`.
