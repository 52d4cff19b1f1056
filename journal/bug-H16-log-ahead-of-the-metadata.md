# H16: revived partitions waited for ever when a log was ahead of the metadata

**How it showed.** One of 2,100 simulated revivals during a change of cells, on three servers. Two partitions said that they waited for a third,
which had a leader. Their gets, and so the export, failed for good.

**Cause.** The survivor had applied a phase in one partition's log, but had not heard of it from the metadata, which was revived from it too. The other
partitions [compare](bug-L2-revival-that-missed-writes.md) themselves with that one, and ignored its answers until their layout had caught up.
The layout could not advance without them.

**Fix.** Only an answer from a later generation is set aside, since a phase adds no partitions (`replica/src/leader/custodian.rs`). And a partition whose
log is past the layout reports that version as finished (`replica/src/leader/reassigner.rs`).

**Tests.** `a_collection_can_be_revived_at_any_point_in_a_change_of_cells` failed without the fix, in one of its seeds.

**Cost.** None.

**Trying to break it.** The test fails with either half of the fix taken out. In 420 seeds the survivor returned up to a second before the disks were
lost, so that its logs and its metadata had caught up unevenly. None was left waiting.

## A whole generation ahead
**How it showed.** The survivor just missed the beginning of a generation, and came back over a bad network. One of its logs had the generation before its metadata did, and then
the other disks were lost. The partitions waited for ever, as above. With only that mended, gets of vectors in the new cells still failed, and full replies missed those vectors.

**Fix.** The generation's router is gone, so the collection cannot go on, but it can be exported.
- A revived partition does not resume while its own log or another has a later generation than the layout. It is sealed once a revived metadata, which has a leader, has lacked that generation for 40 rounds of questions, or 10 s (`custodian.rs`).
- A get whose vector is in a cell that the layout lacks asks every partition, from its second attempt on (`gateway/item.rs`).
- Such a partition reports its vectors as misplaced, and no search counts it as looked through. So searches are partial, and name it.

**Test.** `a_collection_can_be_read_in_full_if_a_log_has_a_generation_that_the_metadata_has_lost` failed without each of the three. Of 400 seeds, 36 lost a generation, and all passed.

**Cost.** No format changes. Such a get takes half a second more. Every search of the collection is partial until it has been exported and imported.

**Trying to break it.** At first any 10 s without the layout sealed the collection. So a sound one could be sealed by a pause, by a router that was slow to arrive, or by a
metadata that was only out of reach. The test is `only_a_generation_that_a_revived_metadata_keeps_lacking_seals_a_partition`.
