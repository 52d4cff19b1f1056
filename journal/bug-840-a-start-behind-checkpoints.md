# 840: a restarted server served nothing while it saved its backlogs

**Found by** the simulator: seed 70000841 at 949c0c3d. Seed 82000417 at dc664875 looks the same.

**How it showed.** One server of four was dead, and another restarted. It voted at once, but had no lease in any partition 10 s later, and was not ready.
Its partitions had one serving replica each until the dead server's were rebuilt.

**Cause.** A server whose unsaved entries exceed its log's target [loads one replica at a time](bug-510-nearly-full.md#a-restart-with-far-less-memory), and saves each before the next.
It asks for no lease until the last is loaded. But that checkpoint took its turn among those of all replicas that were loaded already, and the cluster's writes kept those due.
So the start took time in the square of the replicas. In that run 14 of 18 had been saved after 10 s.

**Fix.** The checkpoint that a start waits for goes first, like one that a peer waits for.

**Not tried:** pausing the loaded replicas' checkpoints altogether. Their unsaved entries would then fill the memory that loading in turn is meant to spare.

**Test.** `a_start_that_saves_each_backlog_in_turn_is_not_held_up_by_writes_to_the_loaded_replicas` allows each replica three rounds of background jobs. Without the fix the seventh takes more.
