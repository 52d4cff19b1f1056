# Bugs 5432 and 5433: points with no dense vector never spread

**Found by** an independent test of [the fix of 2002](bug-2002-stand-ins-choose-the-frame.md), which caused them.

**Symptom.** Six servers of 160 MiB took points with only a sparse vector. After 25,000, three servers were full and three empty, and upserts were refused (5432).
A backup of 30,000 such points could not be restored to the cluster that had held them (5433).

**Cause.** While a first partition keeps the choice of a frame, it reports no progress, so no generation is planned. It gave the choice up only at 100,000 rows,
whatever their size. A partition that was full sooner never got there.

**Fix.** That threshold is gone. The partition's server asks the planner's own question (`is_large` in `node/src/member/growth/survey.rs`): has the collection 10,000 rows,
or a quarter of a server? If so, the leader leaves the choice to the metadata, without waiting for another write. The first vectors then choose a late frame, as before.

**Not built.** The metadata's leader could tell the partition when it wants a generation. That needs a new message, and every server already hears the sizes.

**Tests.** `points_without_vectors_spread_...` in `node/tests/scenarios/frames.rs`, one by rows and one by memory. The older tests there have larger `min_writes`,
so that the choice still leaves the partition, or stays, where each of them needs it to.

**Cost.** [5321](bug-5321-first-vectors-need-the-metadata.md) now begins where a collection spreads, and not at 100,000 points.
