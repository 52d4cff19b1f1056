# Bug 620: a new leader did not catch up its only follower (open)

**Found by** a developer, in seed 7301119 of the simulator, which breaks `Recovers` at de9342b3 and fccc919e. The seed
passes at a64b2b10. Whether the defect is new, or only the schedule, is not known.

**How it showed.** Server 1 lost power just after partition 8 was split off. Four seconds later every server lost power,
and server 2's volume was rolled back. Its replicas were rightly removed. Thirty seconds after all had started, the
partition still had no working leader.

**What is known.** With `--log trellis_consensus=trace`, server 0 is Raft's leader in term 3, with entry 87 last and 86
committed. Server 1 follows in that term, but stays at entry 23. So the term's first entry is never committed, and server 2
is not added again. In five other partitions server 1 was sent a snapshot within a second.

**Cause and fix.** The cause was not found, and no fix was tried. There is no directed test yet.
