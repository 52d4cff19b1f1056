# Bug 5321: a grown collection's first vectors need the metadata (open)

**Found by** the developer of [the fix of 2002](bug-2002-stand-ins-choose-the-frame.md), whose price it is.

**Symptom.** A collection is large enough to spread (100,000 points, until [5432](bug-5432-points-without-vectors-never-spread.md)), and no point has had its first dense vector. While the metadata has no majority, upserts with that vector are refused. If the vectors need a frame,
they also are while a partition is lost. Other writes go on, and it ends for good with the first vector that is saved.

**Cause.** All partitions must agree on the frame before one of them stores a vector, so some group has to make that choice.

**Not tried.** A partition could make it in place of the metadata, but its loss would then stop the same writes. Storing vectors first needs a frame that can change under searches.

**Test,** expected to fail: `known_issue_5321_...` in `node/tests/scenarios/frames.rs`.
