# W16: a deleted id came back after a revival during a hand-over

**How it showed.** Revivals at random points of a change of cells, in the simulator: four runs of 400. A delete that was saved *after* the disks
were lost, by a directory that lost nothing, was undone when the collection became read-only.

**Cause.** The survivor had missed an earlier delete of the id, and still had its vector. A sound directory [keeps such a vector
out](bug-L2-revival-that-missed-writes.md). But until a hand-over has ended, records were sent only to the id's former directory, which knows
nothing of the ids that have left it.

**Fix** (`replica/src/leader/relisting.rs`). During a hand-over, a partition first has its records screened by the new partitions, and gives out
only the rest. For a range of ids that may not have arrived, the donor goes by the message in its outbox.

**Tests.** `a_deleted_id_stays_out_if_a_revival_comes_after_it_was_handed_to_a_new_partition` fails without either half.

**Cost.** Format 4 has two more messages and a field. In such a revival, the new partitions' shares of the records cross the network once more.
A range that was sent in format 3 does not say where it begins, so its donor cannot speak for it.

**Trying to break it.** Screening discards records, and the drill excuses any missing id once a survivor has lagged during a change of cells. So
two stricter drills were run. In 120 seeds no survivor lagged, and nothing could be missing. In 120 one did, and every vector whose old and new homes
both kept their majorities had to remain. In 120 more, clients wrote for up to 3 s after the loss. All passed, and the test fails with either half of the fix taken out.
By reading, one gap was left, which no run reached: a leader that began to relist while its server was still fetching the new router would have known no new
partitions to ask. It now waits until its layout has the metadata's generation. Only a unit test shows that
(`no_records_are_read_to_be_given_out_until_the_metadatas_generation_is_loaded`).
