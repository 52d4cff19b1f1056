# Bug 508: saved and deleted payloads stayed in RAM, and upserts stayed refused

**Found by** an independent test of storage. Servers of 128 MiB refused a tiny upsert 75 s after every point was deleted.

**Cause.** The tail freed only whole chunks of 64 rows, so each replica kept up to 4 MiB of saved payloads. A column's lists never shrank until it was empty.

**Fix.** A checkpoint frees the payloads of every row that it saved. A list shrinks once a fifth of it is unused. **Cost:** a copy at each such shrink, which was not measured.

**Tests.** `saved_payloads_are_freed_though_their_chunk_is_not_full` in `crates/store/src/records/tail.rs`, and `deletes_give_back_the_memory_of_lists` in `crates/store/tests/columns.rs`.
