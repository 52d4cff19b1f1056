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

**Cost.** A nearly full server plans cells from a quarter of the sample, and a small one faults more pages in. Neither was measured. These four changes have no test, since peaks depend on timing.

H13's two expected failures last peaked at 153 and 130 MiB, in one run each. No further fix has been tried.

## Imports and `check`

A lone server imported nearly as many equal rows as it admits, which all fall in one cell, and then checked them. Each figure is one run's peak in MiB.

| `--memory`, rows | Import, before | After | `check`, before | After |
|---|---|---|---|---|
| 512, 4.33M | 523 | 500 | 521 | 494 |
| 1,024, 9.1M | 1,029 | 977 | 1,032 | 968 |

**Cause.** Four lists had an entry for each row of a partition, beside its graph. A full server has room for none.
- Assembling held a cell's slots. They now wait on disk, a piece at a time.
- The directory was sorted while the graph was held. It now follows it.
- A search for orphans listed the vertices that it had yet to follow. Beyond 65,536 they now take a bit each.
- `check` listed each record's place. It now lists runs.

**A wrong guess.** The second and fourth were mended first. That left the imports at 522 and 1,027, and took `check` only to 513 and 1,013.

Imports of random rows, with 8 to 768 dimensions or payloads of 60 KB, kept within 128 and 256 MiB even before. `check` beside writes still has slabs copied, which was not measured.

**Tests.** `every_reached_vertex_is_followed_once_though_few_are_listed_at_a_time`, written after its fix. The peaks need millions of rows, so they have none. **Cost:** not measured.

## The ssd profile

It is a benchmark's choice of `--memory`. A server whose tombstones use up its margin of 3% refuses upserts, as any full one must. It has not been run again at 100M.

## Disks

- A merge was sized by its segments' mean row. With uneven payloads it ran out of room, failed its checkpoint, and was tried again unchanged. It now puts off its largest segments until it fits.
  Test: `a_merge_that_turns_out_not_to_fit_is_put_off_and_the_rest_is_saved`.
- An erasure that had no room to fold the layers counted as done, though deleted vectors' codes remained. It now counts as cramped, so the next round repeats it.
  Test: `an_erasure_that_has_no_room_to_fold_the_layers_asks_to_be_repeated`.
- A full disk was rewritten after deletes, but not after changes of payload. So the payloads that had been cleared before it filled kept it full until the next erasure. They now count too.
  Test, seen to fail: `a_full_disk_is_freed_of_payloads_that_were_replaced_before_it_filled`. The count is in memory, so a restart forgets changes that a checkpoint has saved.

## A restart with far less memory
With a long log and 128 MiB, a restart peaked at 266, 286 and 301 MiB. Replicas that were still loading counted as stuck, so their log was read back and rewritten in one batch.
They no longer do, and long backlogs are loaded and saved in turn (`node/src/member/replicas/loading.rs`). That gave 127, 134 and 136, together with releasing the holes of slabs at once, which was not kept. It has not been measured alone.
That finished the patch that had been kept here. Beside writes such a start was slow, which was [bug 840](bug-840-a-start-behind-checkpoints.md).
Test: `a_start_with_less_memory_saves_each_backlog_in_turn_and_does_not_read_the_log_again`.

Under large batches the peak is 144 to 148 MiB: slabs 60, the program's pages 30, the allocator 15, and other heap 33 to 38. Releasing holes at once gave 137, 154 and 155. Also dropping the program's pages gave 135. Neither was kept.

## A full cache left no room for bursts

Two tests of imports peaked at 195 MiB of 192 and 132 of 128, on a busy host. The cache had been filled up to the target, which left only the slack of 16 MiB for whatever was allocated before the memory thread next ran.
In the first, an import's trials of recall scanned equal rows, on every thread at once, and each scan listed up to 6 MiB of codes that tied.

The cache now leaves another 32 MiB, or half of what is spare. A scan's list takes a third as much, and is withheld from the cache beforehand. **Cost:** that much cache, which matters only to the smallest servers.

## Deletes of large points with several vectors

**Found by** an independent test, whose deletes of points with four vectors took a server of 256 MiB to 316.

**Cause.** Before a delete, each sibling writes its whole record again, as doubted. Those writes were exempt from waiting for checkpoints, since deletes must make room. So 1,000 deletes of 50 KB left up to 50 MB unsaved for each sibling.

**Fix.** A mark of over 1 KiB waits while its partition is congested, as a change of payload does. A full disk still takes deletes, since those have no large marks there.

| 1,000 deletes of 50 KB, 256 MiB, one run each on a busy host | Peak before | After | Time before | After |
|---|---|---|---|---|
| 4 vectors | 218 MiB | 213 | 2.8 s | 3.9 |
| 16 vectors, repeated until all are saved | 445 | 212 | 22 | 81 |

**Cost.** The time in the table. Marks that were deleted before any checkpoint are now saved first.

**Replaced** by [marks that carry no record](bug-4202-deletes-fill-a-nearly-full-disk.md), which need not wait. The test is now `deletes_of_large_points_with_two_vectors_write_no_record_again`.

## What a full server of 128 MiB still takes

A development build, under six callers' batches of 350 long vectors, peaked at 178 MiB. The program's pages were 39 of that, slabs 55, glibc's heap 22, and most of the rest was buffers of 3 to 6 MiB. Three seconds
after the last call it still had 153, and before the first 122. So no rule for admitting requests can keep it within 128: it would have to refuse every such batch. Only holding fewer replicas would, and that was not done.
