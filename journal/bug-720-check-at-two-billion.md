# Bug 720: `check` did not finish at 2B, and caused elections (open)

**Symptom.** On 143 servers with 576 partitions of 3.5M vectors, just after two minutes of writes, `check` had not answered in 7 min 47 s, when the machines had to be given back. It had finished in 11 s on 144 servers with 3M vectors.

**At rest, for 3 min 27 s, it never got past draining.** Tombstones were gone within 95 s. But a leader must also search its partition for orphans, on the control thread, and a waiting check makes those slices 16 times as long.
On about a third of the servers the process used a whole core, and on the one that we profiled, 80% of that was this search. Elections rose from 200 a minute under load to 2,800 with no load, and stopped when the draining did.
Our reading is that the long turns made leaders count as slow, and that each new leader began its search again. That was not confirmed.

**Beside writes it started again at least once.** We then sent a few inserts, so that it would watch instead of draining. The checking server gathered about 0.9 GB, and dropped it in the second of an election.
A watch is lost with its leader, and the whole check then starts again. There were about 20 elections a minute, and a lost server's replicas were being rebuilt.

**What to try.** Keep hurried slices under a few milliseconds for all of a server's partitions together. Let a new leader take over a watch, or repeat only that partition's.
