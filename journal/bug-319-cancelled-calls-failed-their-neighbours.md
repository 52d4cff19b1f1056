# Bug 319: cancelled gRPC calls failed the others on their connection

**Found by** an independent review. When 100 searches on one channel were cancelled, a write beside them ended unknown in 29 of 40 rounds.

**Cause.** The HTTP/2 library closes a connection once 20 streams have been reset before the server took them. A server reads up to 256 frames before it takes any.

**Fix.** That limit is now the number of calls that a connection may have. What such streams hold is still bounded by the frames of one turn.

**Test.** `test_expired_grpc_calls_fail_no_other_on_their_connection`, which was an expected failure.
