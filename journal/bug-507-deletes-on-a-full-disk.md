# 507: deleting everything left full disks full

**Found by** an independent test of storage, on real processes.

**How it showed.** Payloads of 60 KB filled the disks, and all points were deleted. 100 s later the blobs still took 158 MiB, and a tiny upsert was refused.

**Cause.** Only a checkpoint frees a deleted record. One was due after 4,096 changes, or when enough had been logged, and a few large deletes are neither. That left the timer for erasure, of up to eight hours.

**Fix.** While its disk is full, a server rewrites each replica that has had a delete since its last such rewrite, leaving out all garbage (`node/src/member/eraser.rs`).

**Cost.** Under steady deletes a full disk rewrites segments for little gain. It rests for three seconds between rounds, or twice as long as the last took.

**Test.** `deletes_free_a_full_disk_long_before_they_are_due_to_be_erased`.
