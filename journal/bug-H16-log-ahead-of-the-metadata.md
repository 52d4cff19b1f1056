# H16: revived partitions waited for ever when a log was ahead of the metadata

**How it showed.** One of 2,100 simulated revivals during a change of cells, on three servers. Two partitions said that they waited for a third,
which had a leader. Their gets, and so the export, failed for good.

**Cause.** The survivor had applied a phase in one partition's log, but had not heard of it from the metadata, which was revived from it too. The other
partitions [compare](bug-L2-revival-that-missed-writes.md) themselves with that one, and ignored its answers until their layout had caught up.
The layout could not advance without them.

**Fix.** Only an answer from a later generation is ignored, since a phase adds no partitions (`replica/src/leader/custodian.rs`). And a partition whose
log is past the layout reports that version as finished (`replica/src/leader/reassigner.rs`).

**Tests.** `a_collection_can_be_revived_at_any_point_in_a_change_of_cells` failed without the fix, in one of its seeds.

**Cost.** None.

**Trying to break it.** The test fails with either half of the fix taken out. In 420 seeds the survivor returned up to a second before the disks were
lost, so that its logs and its metadata had caught up unevenly. None was left waiting. By reading, a log that is a whole generation ahead of every
copy of the metadata would still make the others wait. No run reached that.
