# Bug 2006: Qdrant's gRPC failed behind the shipped nginx settings

**Found by** an independent review. Calls ended with "Stream removed".

**Cause.** Only `/trellis.v1.` went to `grpc_pass`. Other paths are proxied as HTTP/1.1, which drops the trailers.

**Fix.** `/qdrant.` goes there too.

**Test.** `test_large_calls_and_long_streams_go_through_the_proxy` makes one of its calls, and looks for the trailer.
