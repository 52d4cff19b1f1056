# Bug 502: small changes of large payloads filled every disk

**Found by** an independent test of storage. After three 16 KB requests, deletes and drops failed for good.

**Cause.** A change writes its whole record again, but was charged by its own size and ignored congestion. The log outgrew the room to checkpoint it.

**Fix.** Each directory has a window of 1 MiB of changed records, and holds changes during congestion. Unsaved entries count against free space. This also mends the part of bug 506 about changes.

**Rejected.** Charging 64 KiB for each change at the gateway would slow those of small payloads. **Cost:** changes may now wait as upserts do. That was not measured.

**Test.** `crates/node/tests/scenarios/payload_changes.rs`.
