# H13: upserts took a nearly full server past `--memory` (open for the smallest)

**How it showed.** Three servers of 128 MiB held 132,000 vectors of 1,024 dimensions. 40,000 upserts were saved, and took them to 170 MiB.

**Cause.** Upserts were refused once replicas took 90% of the memory. The rest of the process needs more than a small server's tenth.

| Beside the replicas | MiB |
|---|---|
| The program's own pages | 22 |
| With all else of an idle server | 33 |
| Under heavy upserts: requests, linking, checkpoints, the logs' tails, and what the allocators hold | 45 to 60 |
| At the peak, when cells also change, since reassignments go on in a full server | 60 to 98 |

No one part is large: a profile of the heap found 21 MiB in use at its peak, of which linking's candidates were the most, at 6. Those grow
with the vectors, though: at 4,096 dimensions each of up to 192 searches returns 1 MiB.

**Fix.** Replicas leave 88 MiB (`full_at_bytes`), and are placed 6 MiB short of that, so that a rebuild stops no upserts
([H4](bug-H4-placement-ignores-memory.md)). Below 384 MiB, glibc gets one arena and maps its larger buffers. Near the budget, free pages
are released every 100 ms. Linking runs only as many searches as fit in a 32nd of the memory.

| `--memory` | Upserts stop at, before | Now |
|---|---|---|
| 64 MiB | 58 | 58 |
| 128 | 115 | 67 |
| 256 | 230 | 168 |
| 512 | 461 | 424 |
| 880 and more | the same | |

Three servers of 128 MiB that were filled with such vectors until they refused peaked at 120 MiB. Their cells did not change meanwhile.

**Why it is still open.** An idle server of 64 MiB has 30 for replicas, and a busy one next to none. Keeping that budget would leave it unable to
store anything, so servers below 128 MiB keep back less, and warn when they start. Marks that kept three quarters for replicas were tried:
128 MiB then peaked at 189, and 256 at 290.

A full server of 128 MiB that took vectors of 4,096 dimensions still peaked at 135 to 151 MiB. A slab of those is up to 8 MiB, and a checkpoint
that folds layers holds one three times over. That was found last, and no fix was tried.

With 1,024 dimensions, one run of the same load peaked at 134.

**What a review found.** The lower marks brought [H3](bug-H3-full-memory.md) back: a server that e9ff9b4 had filled to 70% was over its
mark, and so refused every upsert for good, even at a constant count. Up to the old mark (`exhausted_at_bytes`), a full server now takes an
overwrite whose old vector it also holds. The directory's leader decides that, so it begins once the upgrade is finalized. Such a server still
exceeds its memory, as it did before the upgrade:

| `--memory`, 70% full | Peak after the upgrade | Under overwrites |
|---|---|---|
| 96 MiB | 100 | 132 |
| 128 | 122 | 161 |
| 256 | 220 | 252 |

All of those started, and refused new ids. Four servers of 128 MiB that were about 90% full started too, and refused overwrites as well. With one
of them dead, its rebuild waited with a warning, and deleting 60% made room for upserts. One peaked at 208 MiB meanwhile.

**Trying to break it.** Overwrites might carry a server from the new mark to the old one. One of 128 MiB was filled with 684,000 vectors of 16 dimensions until
it refused, and peaked at 113 MiB. It saved all of 66,500 overwrites and peaked at 121. With 65,000 more that moved the vectors into a sixteenth of the
clusters, it peaked at 129 and fell back to 121. Each load lasted only 40 s, on a busy host. The test fails if no server takes overwrites.

**Tests.** `a_server_that_is_over_its_mark_takes_overwrites_and_deletes_but_no_new_ids`,
`known_issue_h13_upserts_are_refused_before_a_small_server_exceeds_its_memory` for the peak at 4,096 dimensions,
`a_small_server_keeps_back_the_memory_that_its_work_needs`, which checks the mark and not a peak, and
`known_issue_h13_upserts_keep_a_small_server_within_its_memory` for 64 MiB. The limit on linking has no test.

**Cost.** The capacity in the table. A server that is over the new mark refuses new ids after the upgrade. Linking may be
slower with less than 1.5 MiB of memory for each dimension, which was not measured.
Measured for [the later fixes together](../docs/benchmarks.md#the-later-fixes), not for this one alone: **servers of 256 MiB answer 46% fewer searches flat out**, probably because of the one arena.
