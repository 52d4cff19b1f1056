# Checking format 7 from outside

The checks here were written and run by a model that wrote none of the code under test. All but the scripted tests ran on real processes, on a host whose load
average was 25 to 500 on 32 cores. So they judge safety, and not time.

## Why the audit had to change

It passed d7f54cc, which had two wedges, and wrong full replies that only scripted tests showed.

| Blind spot | Cause | Now |
|---|---|---|
| Wedges | Every fault ended by starting all servers and resuming all disks, which mends both | Four faults demand service before the repair. d7f54cc fails `split-then-death` and `restart-beside-hung`: after 120 s it still saved no batch of writes in full. |
| One missed vector | Recall is a mean, and under `dot` no search must find anything | `-census` and `-long-vectors` ask questions with one right answer |
| A full reply under `dot` beside a lost partition | It used to be allowed | A breach |
| Large ids | Go reads a 64-bit number exactly, so it never saw what JavaScript does | An id of 2^53 or more that comes as a number is a breach |
| Payloads and string ids | New | `-payloads` |

Two first results were the audit's own errors.

- Every run reported large ids as numbers. An earlier edit of the audit stripped their quotes before the new check saw them. It is gone.
- `standing` wedged a cluster of three: one server was cut off for a few seconds, a second was then cut off for good, and the first was not taken back in 120 s.
  Nothing had restarted, and nothing was lost. Promise 8 excepts clusters of three, and [operations.md](../docs/recovery.md#when-a-server-waits-for-a-witness) has this very case.
  So the fault now needs four servers, and the part `standing-4` holds the smallest cluster that the promise covers to the same demands.

## Attempts on the fixes, at 66afacf

None broke. A "rollback" replaces every file but `identity`, so that nothing shows the disk to be a copy.

| Fix | Attempt | Outcome |
|---|---|---|
| The floor | Two of three old servers save writes. All are killed, and one of the two is rolled back. It and the laggard start on the new build. This aims at the deleted vote guard. From d7f54cc, and from e9ff9b4. | No get was answered in 40 s. With the third, all 200 ids had their last value. |
| The floor | After the migration, two save writes, and one is rolled back to its snapshot from before the upgrade. It starts beside the laggard, on the old build and then on the new. From both builds. | The same, for 35 s each |
| The floor | A rolling upgrade by mistake, under writes through every server | All 674 and 101 saved writes were there, and no get of a sample was stale |
| The floor | The audit's `upgrade` from d7f54cc, then a kill of all, a rollback and an empty disk | No breach |
| L7 | A directory of format 3 without `--trust-old-log`, and with `--revive` or `--moved` | Refused each time with no byte changed. The old build then served from it. |
| L17, H18 | None of their own: they need a server that runs in format 3 or 5, and the attempts above found no way to have one | |
| `--alone` | A cluster grows to three, and its founder is rolled back to when it was alone. It restarts with no flag, twice; with its join list; and each way while an empty server asks to join. Disks of d7f54cc and of this build. | Gets and listings gave 503, no write was saved, searches were partial and empty, and nobody was admitted. With the others back nothing was lost. `--alone` on the grown disk exits. |
| W9, W18 | `-census` under pauses, cuts and kills | All 2,366 full replies had all 300 ids. A process cannot be paused with its clock, so that case rests on the simulator. |
| W9, W18 | A scripted test moves one vector up to four times, to and fro, between a search's messages, while pointers expire | In 3,000 runs no full reply lacked it. Without the rule on forgotten pointers, run 246 fails. |
| W15 | `-long-vectors` on seven servers, under the same faults | All 1,771 full replies had the vector |
| W15 | Under `dot`, two of a partition's servers die, and all others restart | No full reply from a collection that had lost a partition |
| W6 | Thirty far groups are saved on seven servers. After 7 s all are killed, and four return without any replica of one partition. | All 825 faint queries were partial. But so they were at d7f54cc, also with twelve servers and other data, so this shows little. |
| W6 | A scripted test has four further power cuts, and damages another server's saved lists in each | Every server still knew of the group |
| Large ids | From Node: 36,000 adjacent ids around 2^53, 2^63 and 2^64. Search, get the hit, delete that, and page through `/ids`. | Exactly the seven ids sought were gone. Seven ill-formed ids were refused. |
| The split's wedge | `rollback-after-split`: the smaller side saves what it can, one of the two dies, and the other is rolled back, before or after it is taken back | Nothing lost in three |
| The hung disk's wedge | `rollback-beside-hung`: the restarted server saves writes and is rolled back to its absence, its witness dies, and the hung disk resumes | Nothing lost in two |

Both wedge fixes only make a server keep a witness that it used to drop. A restart then waits for more servers and never for fewer.

## The tests that were replaced

Each Rust test's body was compared with that of d7f54cc, token by token, and so were the simulator's checks. No seed changed, and no test of a result
asks for less, except where a promise or a stated limit changed: promise 9 under `dot`, formats below 7, and H5, H19, S1, S8, W2, W3, W6 and W12.
The simulator is stricter: it no longer excuses a stalled coordinator, and upgrades now meet paused clocks.

These limits were loosened with no changed promise behind them. None bears on saved data or on answers.

| Test | Was | Is | Why |
|---|---|---|---|
| `a_growing_cell_takes_under_136_bytes_a_vector_and_reuses_its_slots` | 134 bytes | 136 | Each vertex has a radius |
| `a_silent_server_holds_up_only_long_vectors_and_those_not_for_long` | 0.6 s | 0.76 s | The hold is now a lease |
| `the_key_whose_searches_another_server_sheds_is_the_only_one_to_be_refused` | a deadline of 2 ms | 17 ms | The queue's wait is real, where it was set by the test |
| `ordinary_upserts_keep_the_smallest_server_within_its_memory`, and others of the smallest server | 64 MiB | 128 | A server now needs 128 MiB |

One more was undone. A test of H13 failed at 271 MiB, and its limit was moved from 256 to 320. After this review the two original expected failures were put back.

Four others were read closely.

- `later_groups_are_found_in_a_collection_that_is_too_large_to_scan`: its control, without lists, must now find under 0.95 where it was 0.90, since the walk finds 0.92. The bound on the result is still 0.98.
- `a_search_that_is_paused_with_its_coordinator_and_then_handed_off_is_partial` had its set-up changed after one failure. After another it leaves out replies that come at the instant
  of waking. No time passes in that instant, so no baton that left after the pause is among them. It still needs over ten cases, and now checks the history too.
- `the_key_whose_searches_another_server_sheds_is_the_only_one_to_be_refused` also ends with deadlines of 40 ms where they were 50. It asserts the same outcomes.
- The schema's checks take a batch with any refused search for a 400. So a batch with two invalid searches would pass if only one were refused.

## The check of every promise

The [totals](#totals) are below. Both builds were release builds without link-time optimization.

The first run of `-payloads` could not have failed: the report had no verdict on promise 17, and dropped its findings. The author of the payloads noticed. The checker now stops
at a finding that has no verdict, and that record was judged again, with no breach in 42,089 full replies.

### At e8fd568

Fifteen clusters ran side by side, next to builds and other tests. That was a mistake. The load average reached 500, and one search thread ran for 1.7 s and waited for a core for 106 s of 134.

| Runs | Outcome |
|---|---|
| Seeds 7311 to 7313: l2, cosine and dot for 13 minutes, on six servers with `-grow`, `-chase` and `-payloads` | No breach. Each reassigned about 20,000 vectors. |
| Seed 7314: four servers of one thread at 6,000 searches a second, so that log entries are paced | No breach. The pacing itself cannot be seen from outside. |
| Seed 7301: `overlaps`, `disks`, `wedge-3`, `payloads`, `names`, `numbers`, `dot`, `forged-batch`, `secured` | No breach |
| `million` | No breach, but 92% of its 2.4 million searches through gRPC were late or shed. They now get a second, unless time is judged. |
| `census`, `long-vectors`, `changes`, `long-outage` | No breach, but not staged |
| `standing`, `standing-4`, `wedge-5` | **No recovery**: for two minutes, not every server gave 20 full replies in a row |

In those three, the writes that come before each such search were saved, and nearly all failed searches were shed or out of time. So starvation is the likely cause, and not a wedge.

### At b151329

Three clusters ran at a time. Seed 7301 of `standing`, `standing-4` and `wedge-5` was made once more with the same limits, and so were `census`, `long-vectors`, `payloads` and `changes`.
`dead-witness`, `rollback-3`, `dot-loss` and `upgrade`, from d7f54cc, were added. Seed 7320 had 1.2 million vectors on six servers of one thread for three minutes, at 5,000 searches a second.
All were staged, and none had a breach. Of those 899,703 searches 1.1% were partial or errors, and one window had recall 0.874, with 16% of its searches failed amid the faults.

The parts on revivals, zones, long losses and clocks were made at neither commit, nor were those that judge time.

The simulator passed 340 fresh seeds at e8fd568, and 1,469 of 1,470 at b151329, of the 5,000 that were meant. A seed takes about 4 s of CPU.
Seed 14300616 has a late error, which was then listed as a known issue.

### Totals

**At b151329 no write was lost, no answer was wrong and no cluster was wedged.** Twelve runs, three at a time for 15 minutes, recorded 313,602 requests
amid 182 faults, under all three metrics. One had 1.2 million vectors, and another 899,703 searches through gRPC at 5,000 a second.

| Check | Result |
|---|---|
| Saved writes that were lost | 0 of 52,133 |
| Full replies that had the vector sought | All 37,299, and all 7,464 with noise |
| Recall of full replies, in the worst 10 s window | 0.990 |
| Wrong full replies in `-census`, `-long-vectors` and `-payloads` | 0 of 6,939, 25,356 and 33,033 |
| Fresh simulator seeds, from 14300000 | 1,469 of 1,470 passed. In the other, an error came 15 ms late. |
| ... from 15000000 | All 1,440 passed. |

- **Time was not judged.** The host was busy, and the runs missed targets for time. So there is no verdict on the deadline of 4, on 7, or on how soon service resumes.
- Eleven of the 38 parts that judge safety were made, and a shorter `million`. The main collections did not change their cells in them.
- At e8fd568, before the last two changes to the walk, 21 runs recorded 1,916,269 requests amid 420 faults and 99,697 reassignments, with no lost write or wrong answer.
  Three reported no recovery, on a host with a load of 500. The same seeds passed at b151329.
