# Bug 315: writes outlasted their time limits

**Found by** independent tests of the clients and of recorded histories. A Qdrant batch with `timeout=1` ended after 27 s. With two of three servers dead, a write through an alias took 8 s, where 5 s is promised.

**Cause.** Only some of Qdrant's calls looked at the time. A request through an alias waited for the lookup under way and then for its own, and only then started the write's clock.

**Fix.** One timer bounds every call of Qdrant's API, and no write begins after it. The wait for an alias is bounded as one lookup is, and counts against the write's time.

**Cost.** A batch that needs longer than its `timeout` now gets 504, and is done in part.

**Tests.** `test_qdrants_timeout_bounds_a_batch_of_writes` and `test_a_write_through_an_alias_keeps_its_time_limit`.
