# 511: a volume that was over half full could not catch up

**Found by** an independent test of old disks.

**How it showed.** A server came back with a volume that was 60% full, and whose points had since been overwritten. It logged "the disk is full" for good.

**Cause.** A replica's old files went only once its new ones were whole, and three replicas were fetched at once whatever the room.

**Fix** (`node/src/member/replicas/room.rs`). Arrivals that do not fit together take turns. If one does not fit alone, the outdated files go first, provided that this makes enough room and a majority
serves the partition from sound files elsewhere. The replica keeps its log and its vote, like any damaged one. Files that were set aside as another history stay.

**What failed.** At first a rolled-back volume began to copy at once, while the files that it had set aside still held their room.

**Cost.** Until the copy ends, that server has no outdated replica from which the partition could be revived.

**Tests.** `node/tests/scenarios/outdated_volumes.rs`. Three of its four ways to catch up failed before the fix.
On real processes with a disk of 360 MiB, a returning server had not caught up after 50 s without the fix, and took 7 s with it (one run each).
