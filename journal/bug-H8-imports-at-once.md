# H8: imports that began together broke each other's connections

**How it showed.** Of sixteen imports at once into servers of 256 MiB, all failed with "the connection failed".

**Cause.** An import's stream took memory for a message as it arrived. Each got a part, and all waited for the rest. The client was timed
meanwhile, so the server closed each as slow, and as holding memory that others needed.

**Fix.** Once 12 KiB of a message have come, the stream reserves all that it needs, as an upload does (`server/src/gateway/bodies.rs`). It is not
timed while it waits. After 25 s it fails as `overloaded`.

**Test.** `imports_that_wait_for_memory_at_once_all_get_it_in_turn`.

## Cost
None is known. Speed was not measured.
