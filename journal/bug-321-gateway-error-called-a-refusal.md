# 321: Python called a gateway's timeout a refusal

**Found by** an independent test of the clients behind a proxy.

**How it showed.** A gateway passed a write on, gave up waiting, and answered 504 with `{"error": {"code": ..., "message": ...}}`. The client raised `WriteRefused`, which
promises that the write never takes effect. It had been saved.

**Cause.** Any reply of that shape counted as a server's, and any code that the client did not know counted as the request's own fault.

**Fix.** A reply is a server's only if its code is one of the API's and comes with that code's status. Anything else is `connection_lost`, so a write's outcome is unknown.

**Cost.** A gateway's own refusal, such as its 401, is reported as unknown too. The message has its words.

**Test.** `test_a_write_that_may_have_been_taken_is_never_sent_again`.
