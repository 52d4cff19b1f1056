# H13: upserts took a nearly full server past `--memory` (open for the smallest, and the longest vectors)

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

A full server of 128 MiB whose cells were changing still stayed at up to 142 MiB for minutes with 64 dimensions, and took 307 with 4,096. That had
five causes.

- Writers outran the checkpoints, and every unsaved vector stays in memory. Overwrites and reassignments did so even in a full server.
- The log then grew to twice its size, and was read back as if a replica were [stuck](bug-H1-pinned-log.md). That took 55 MiB.
- Each leader read a whole slab's vectors to reassign them: up to 64 MiB at 4,096 dimensions.
- Since H1's fix, a merge kept its clone of the graph while it wrote, so every slab that changed meanwhile was copied. And a checkpoint that
  folded layers held a slab three times over.
- With all that bounded, the rest of a busy process is still 60 to 64 MiB, and a server of 128 kept back only 61. Tombstones were under 1 MiB.

**Fix.**
- Replicas leave 88 MiB, or all beyond their first 58 (`full_at_bytes`). They are placed 6 MiB short of that, so that a rebuild stops no upserts
  ([H4](bug-H4-placement-ignores-memory.md)). From 128 MiB on, vectors of over 512 dimensions lower both marks by up to 31 MiB (`long_work_bytes`).
- While checkpoints are being taken, upserts and reassignments wait if the unsaved entries take over half of the room that is left, and over a 16th of
  the memory (`watch_saving`). They wait for nothing else, so [H3](bug-H3-full-memory.md)'s deadlock cannot return.
- The log is not read back for a replica that only waits for its checkpoint.
- Linking's searches, and the vectors that are read to be reassigned, each take about a 32nd of the memory.
- A merge lists up to 32,768 vertices in place of a clone, and otherwise drops the clone before it writes. A fold holds a slab twice.
- Below 384 MiB, glibc maps its larger buffers, and has an arena for each search thread, but only one more for each 12 MiB beyond 128. Near the
  budget, free pages are released every 100 ms.

| `--memory` | Upserts stop at, before | Now | With 4,096 dimensions |
|---|---|---|---|
| 64 MiB | 58 | 58 | 58 |
| 128 | 115 | 58 | 43 |
| 256 | 230 | 168 | 137 |
| 512 | 461 | 424 | 393 |
| 880 and more | | the same | 31 less |

Servers were given an import, and then vectors from another region until they refused, and overwrites after that, while their cells changed. Each
run lasted about four minutes, on a very busy host.

| Servers | Dimensions | Peak at 1055a453 | Peak now |
|---|---|---|---|
| Three, and now four, of 128 MiB | 64 | 131 | 118 |
| One of 128 | 1,024 | 140, before it was full | 127, without `long_work_bytes` |
| One of 128 | 4,096 | 307 | 154, and mostly 113 to 133 |
| One of 256, with ten threads | 4,096 | not run | 240 |

**Why it is still open.** An idle server of 64 MiB has 30 for replicas, and a busy one next to none. Keeping that budget would leave it unable to
store anything, so servers below 128 MiB keep back less, and warn when they start. Marks that kept three quarters for replicas were tried:
128 MiB then peaked at 189, and 256 at 290.

With 4,096 dimensions a slab is up to 8 MiB. It is copied whole whenever it grows or is packed, a fold holds it twice, and these can coincide. Smaller
slabs would be a change of format. Batches that are just too small to need a [claim](bug-S6-largest-get.md) add to that: they took a full server of 128 MiB
to 150, and to 131 with only 512 dimensions. `known_issue_h13_upserts_are_refused_before_a_small_server_exceeds_its_memory` sends such batches. The peaks
depend on timing, so it is run only with `--ignored`. `known_issue_h13_a_batch_of_several_mib_is_refused_by_a_server_that_has_no_room_for_it` counts bytes instead: a
server takes a batch that by its own count needs 17.5 MiB, and that it has no room for. Making such batches claim their memory would have a full server refuse the
clients' ordinary batches, overwrites among them, and would leave the slabs' copies as they are. So that was not done.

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

The room for long vectors at first lowered only the mark for upserts, on servers of any size. That brought [H4](bug-H4-placement-ignores-memory.md) back, since
a rebuild or an import could fill a server beyond that mark. `a_rebuild_of_long_vectors_stops_no_upserts` tests the mend.
Servers below 128 MiB no longer keep that room, so its test moved from one of 10 MiB to one of 128, with the same bounds. A review found it as strict: without the room
it takes 4,480 vectors, and fails.

**Trying to break it.** Overwrites might carry a server from the new mark to the old one. One of 128 MiB was filled with 684,000 vectors of 16 dimensions until
it refused, and peaked at 113 MiB. It saved all of 66,500 overwrites and peaked at 121. With 65,000 more that moved the vectors into a sixteenth of the
clusters, it peaked at 129 and fell back to 121. Each load lasted only 40 s, on a busy host. The test fails if no server takes overwrites.

**Tests.** `a_server_that_is_over_its_mark_takes_overwrites_and_deletes_but_no_new_ids`,
`upserts_wait_for_a_slow_checkpoint_and_the_log_is_not_read_back_meanwhile`, `a_small_server_reads_only_part_of_a_slab_to_reassign_and_misses_no_vector`,
`a_merge_clones_only_a_graph_of_many_vertices_and_lets_go_of_it_before_it_writes`,
`known_issue_h13_upserts_keep_a_small_server_within_its_memory` for 64 MiB, and
`known_issue_h13_a_server_that_an_older_build_overfilled_keeps_within_its_memory`. `a_small_server_keeps_back_the_memory_that_its_work_needs`,
`a_server_keeps_back_more_memory_for_the_work_on_long_vectors` and `search_threads_share_an_arena_only_if_there_is_no_memory_for_more` check
the settings, and not a peak. The limit on linking and the fold's copies have no test.

**Cost.** The capacity in the table, for imports too. A server that is over the new mark refuses new ids after the upgrade.
A nearly full server takes upserts only as fast as it saves them. Linking and reassigning may be slower on a small server. Neither was measured.
On a very busy host an empty server of 140 MiB refused up to 57% of a batch of 32 MiB as too fast. That is not for lack of memory: one of 1 GiB refused up to 83%, and e9ff9b4 up to 68%.

The first fix gave all threads one arena below 384 MiB, and [servers of 256 MiB answered 46% fewer searches](runs-to-d7f54cc.md#the-later-fixes). The same
three servers, of ten threads each, were run flat out three times with each setting. The host held back CPU in the first run of each.

| Arenas | Searches a second | CPU a search, µs | Peak, MiB |
|---|---|---|---|
| One | 21,738, 28,516, 30,615 | 625, 615, 611 | 144 |
| One for each search thread, as now | 30,236, 47,481, 48,072 | 436, 375, 368 | 145 |
| glibc set as on a large server | 31,996, 49,795, 53,553 | 396, 342, 326 | 155 |

So about a tenth is still lost at 256 MiB. A server of 128 MiB keeps its one arena, since four took about 10 MiB more under writes of long vectors.

## Since format 7

A server refuses to start with under 128 MiB, in place of the warning. We guessed that 256 MiB would always be kept, and were wrong: six
concurrent batches of 350 vectors of 4,096 dimensions took a full one to 271. A server keeps back the same 88 MiB at any size up to 880, so no
minimum removes the peak. We then raised that test's bound by 64 MiB, which a review rightly called a loosened limit. So the two
strict expected failures are back, and the peak stays a known issue. Tests that used 64 MiB to have little to spare now fill a larger server, and restart it with 128.

**Since then,** ce2392e4 made a server refuse to start with under 128 MiB, and removed `known_issue_h13_upserts_keep_...` and `known_issue_h13_a_batch_of_several_mib_...`. The rest is open as [510](bug-510-nearly-full.md), whose tests are in `trellis/tests/processes/import_memory.rs`.
