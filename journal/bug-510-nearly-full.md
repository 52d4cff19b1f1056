# 510: nearly full memory and disks (in part)

**Found by** a review of what the documents admitted, and by leads from an independent test of storage.

## Memory

**How it showed.** A lone server of 128 MiB, with 32 threads, was filled in three ways. Each figure is the peak in MiB of one run of a development build, on a busy host.

| Load | Before | After |
|---|---|---|
| Six callers overwrite batches of 350 vectors of 4,096 dimensions | 169 | 151 |
| 40,000 points get 200 tags each, in a declared field | 144 | 128 |
| The same, with the field declared afterwards | 144 | 134 |

**Causes and fixes.** A profile of the heap and the process's mappings showed four.
- The sample from which cells are planned took an eighth of the memory, however full the server was. It now takes no more than half of what is spare, or else a 32nd.
- A gateway held a batch both as it came and in its stored form. It now frees each vector as it goes.
- mimalloc kept about 9 MiB of free pages. Below 384 MiB it now gives them back at once.
- Columns could pass the mark for upserts by an eighth of the headroom, which a small server cannot spare. They now pass it by at most a 64th of the mark.

**What failed.** Making batches claim memory from 3 MiB, and not from 6, left the peak at 153 and 155 in two runs, so it was taken out again. What remains has no one large part: the batch,
the unsaved vectors, a fold's slab and linking take about 5 MiB each. Copies of slabs are still not claimed. So [H13](bug-H13-small-servers-exceed-memory.md) stays open.

**Not fixed.** Importing 4M equal rows took a server of 512 MiB to 515. `check` then peaked at 505, and at 118 on a nearly full server of 128 MiB, with no writes beside it.

**Cost.** A nearly full server plans cells from a quarter of the sample, and a small one faults more pages in. Neither was measured. These four changes have no test, since peaks depend on timing.

## Disks

- A merge was sized by its segments' mean row. With uneven payloads it ran out of room, failed its checkpoint, and was tried again unchanged. It now puts off its largest segments until it fits.
  Test: `a_merge_that_turns_out_not_to_fit_is_put_off_and_the_rest_is_saved`.
- An erasure that had no room to fold the layers counted as done, though deleted vectors' codes remained. It now counts as cramped, so the next round repeats it.
  Test: `an_erasure_that_has_no_room_to_fold_the_layers_asks_to_be_repeated`.
