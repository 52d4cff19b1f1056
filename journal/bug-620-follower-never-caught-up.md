# Bug 620: a new leader did not catch up its only follower

**Found by** a developer, in seed 7301119 of the simulator, which breaks `Recovers` at de9342b3 and fccc919e. The seed
passes at a64b2b10.

**How it showed.** Server 1 lost power just after partition 8 was split off. Four seconds later every server lost power,
and server 2's volume was rolled back. Its replicas were rightly removed. Thirty seconds after all had started, the
partition still had no working leader.

**Cause.** Server 0 led, and offered server 1 a snapshot once a second. A replica's files have one task at a time, and an offer that
found them busy was dropped. Erasure has each replica's garbage collected from time to time, which with the simulator's settings is also once a
second. The two servers' ticks were under a millisecond apart, so every offer came during a collection.

**Fix.** An offer that meets a collection or a checkpoint is kept for a second, and begins as soon as that task ends. So does a peer's
checkpoint for a damaged replica.

**Test.** `a_replica_catches_up_although_its_files_are_busy_whenever_a_snapshot_is_offered` failed before the fix. Its first two drafts did not,
because their collections ended too soon. The seed passes.

**Cost.** A snapshot that has ceased to be needed in that second may be fetched for nothing.
