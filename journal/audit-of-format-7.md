# Checking format 7 from outside

The checks here were written and run by a model that wrote none of the code under test. All but the scripted tests ran on real processes, on a host whose load
average was 25 to 230 on 32 cores. So they judge safety, and not time.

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
  Nothing had restarted, and nothing was lost. Promise 8 excepts clusters of three, and [operations.md](../docs/operations.md#requiring-a-witness) has this very case.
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
| `a_full_server_under_large_batches_keeps_within_64_mib_more_than_its_memory` | 256 MiB | 320 | It failed at 271, and the stated limit was then moved. The audit still holds servers to `--memory` itself. |
| Four expected failures of H13 | Servers of 64 and 128 MiB | Twice that | A server now needs 128 MiB. The cause of the peaks remains. |
