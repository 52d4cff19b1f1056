# Bug 1010: graves took a server to nearly twice its `--memory`

**Found by** an independent test of the write path.

**Symptom.** With `--memory 256MiB`, 3.7 million versioned deletes took servers to 480 MiB.

**Cause.** A checkpoint shares the graves, so the next delete copied a whole B-tree of three hours. The checkpoint also encodes them. One copy was charged.

**Fix.** Graves are sorted runs of up to 1,024, which take about half the room of the tree, and are copied one at a time. Random ids can still touch every run during a checkpoint, so the charge
covers a second copy and the encoding. In the same case, deletes are now refused after 2.2 million, and servers peak at 134 MiB. The stored bytes are the same.

**Tests.** `it_agrees_with_a_map_and_a_change_leaves_a_copy_all_runs_but_one` checks the room and the sharing.

**Cost.** A grave is charged 80 bytes, up from 48, so a server remembers 40% fewer. Streaming the encoding would win some of that back.
