# A damaged replica was not repaired while checkpoints kept falling due

Seed 4404106 at 1ee3939b, one of about 4,500, ended with a replica that was still damaged 30 s after the last fault. Nothing was lost and no answer was wrong, but its partition had only two sound copies.

A replica has one file task at a time. Each tick offered that place first to a checkpoint, then to removing old blobs, and last to a repair. Under writes, with a short log, one of the first two was nearly
always due: a repair got 1 of 312 ticks. I had guessed that the replica's backlog outgrew the log before a peer's checkpoint came, but it never got as far as asking.

The repair now goes first. It pauses for at least a second between attempts, so it cannot starve the others. `a_damaged_replica_is_repaired_though_a_checkpoint_is_always_due` fails without that.
Two drafts of the test did not: they damaged only the largest blob.

By reading, one case is left. A peer's offer of its checkpoint is dropped if it arrives during a checkpoint here, and is asked for again half a second later. Long checkpoints with no gap might drop every offer.
