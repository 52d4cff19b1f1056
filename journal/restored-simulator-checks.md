# The simulator's weakened checks, restored

An independent review listed checks that had been weakened after they failed. We put each back, and traced what failed then.

| Weakening | Now | What failed |
|---|---|---|
| With notaries down, any `NoMajority` and `Overloaded` passed | A refusal must name a partition that waits. Unknown writes and failed gets stay excused, but not for a minority of seven | [625](bug-625-wait-called-overload.md) |
| Three servers had no restarts beside a dead one | They get every other fault as it dies, and restarts 11.46 s after its death or its last message, whichever is later. Earlier ones wait, as the guarantees say, and so do all with `require_witness` | Nothing at first. Later [four seeds](long-runs-of-seeds.md#with-the-restored-checks), one of them by bug 606. |
| Slow runs asked nothing of deadlines under 1 s, which was nearly every search | Every request that is sent and answered within a calm must succeed | [229](bug-229-searches-wait-for-notaries.md), in four of the first 53 seeds, and [626](bug-626-get-loses-its-place.md) |
| 3.3 s passed before liveness was judged | It is judged at once, and the calm ends no earlier than it did | Nothing |
| Live servers need not be ready | They must be within 10 s of the last delayed message, and stay so | A server that had kept pausing was shunned for 12 s ([612](bug-612-stalls-and-slow-recovery.md)). It got 14 s, until [a second reading](#a-second-reading) |
| A job that came up twice was passed over | Only one that was given a second time is | Nothing |
| No trial of `consensus` swapped a disk in a joint configuration | `a_disk_that_is_lost_in_the_middle_of_a_swap_never_loses_a_write` | Nothing |

## Seed 4501303 was the simulator's fault

A second replay on 54b9b63d agrees with [the first](long-runs-of-seeds.md). A job drew 12.5 s, 66 ms before its disk recovered. With jobs capped at 1 s from second 54, the seed passes.

## Seed 9106942 was the simulator's fault

We replayed it on 54b9b63d. A change of payload waited behind three writes of its id, which were saved in 1.0, 1.4 and 1.5 s. It was refused after 1.18 s of its 1.62, and never took effect.
No fixed deadline suits every queue. So in slow runs with a server down, a write or a get with two or more writes ahead of it got 50 delays for each turn, where all had 100. [That has been replaced](#a-second-reading).
We first tried 33, but a turn takes up to 60 there.
`a_queue_of_writes_to_one_id_is_saved_within_the_clients_deadlines` fails without that.

## New faults

- A cluster grows from one server under load, and a volume goes back to any moment of that, even to before its first start.
- A volume goes back to when its server was cut off, or to the middle of any other fault. Others lose power or are split off as it returns.
- A server runs on a bare mount point or in an empty directory, and then has its data again. That also happens beside an unwitnessed rollback, which showed [624](bug-624-create-on-disks-that-are-gone.md).
- A revival's servers start in any order, and one of them has been away until its replicas were replaced. No saved write may be missing then.

The check of zones now begins when a partition first has three voters. Growth from one voter to two failed it, and no earlier run had such a partition.

Three servers get no bare mount point amid other faults. We tried: a server that crashed after it had taken the stand-in as its notary waited for it, as the guarantees say of a volume that does not return.

## A second reading

A reader who had written none of them judged these changes against the promises.

| Change | Verdict | What was done |
|---|---|---|
| 33, and then 50, delays for each turn in an id's queue | **Fitted,** and still wrong: a turn takes up to 60, and five more seeds failed | The constant is gone. Once the writes ahead of it have been answered, a request has the 100 delays of a lone one. Its deadline doubles, to 100 delays for each turn. That allows more behind one write or slow ones, and less behind several quick ones. It also binds the half of such requests that draw a deadline of 3 s, but like the rest [only if they are answered within the calm](#a-reading-of-those-replacements). |
| 14 s for a shunned server | **Looser** than the 10 s, and it outlived the fix of 612 | Removed. Seed 31000767 then failed: noise had delayed messages by up to 3 s, which prolongs a penalty. So the 10 s for readiness count from the arrival of the last message that was under way. Those for service do not. |
| Zones are checked from the third voter | Sound. Two voters in two zones cannot both be spared, and going from two to three weakens nothing. | |
| Excuses while notaries lack | Narrower than before, and only where the guarantees say "waits". But that wait is bug 606, and no expected failure showed it. | `known_issue_606_four_serve_after_two_die_together_for_good` |
| 712's test waits 3 s before its kills | A sound test of the fix, but promise 18 was **narrowed** to match | The old test is back, and fails. 712 is a known issue again, and promise 18 has [lost the exemption](#what-was-tightened). |
| 6e3ea7c9 made its survivors unloadable | **Looser.** No passing test was left of a survivor that loads, and the expected failure broke in its set-up. | That was [119](bug-119-scrubbed-before-loading.md), which has such a test |
| The audit takes a full reply under `dot` for a breach only if a true neighbour was lost | Sound. The wider rule demanded bug 218, and `every_search_is_partial_while_a_partition_is_lost_and_none_once_it_is_back` still tests what the guarantees say. | |
| The audit fails on time only with strong evidence | Stricter than before, when it never did, but **looser than the promise**. CI holds a fault for at most 4 s past grace, which is too few seconds to prove late writes. | Kept, since a shared host would fail a strict rule by chance. `-timely` and the simulator are strict. |
| The audit's expected failure of 612 | **Stale:** that part was fixed, and no directed test showed it | Removed. In 19 waits after `erasure`, `flurries` and `standing`, the longest was 5.7 s. |
| Its expected failures of 218 and 606 | Each id had a directed test, but not of "over a fifth lost", nor of three or four servers | One in `test_searches.py`, where 99 of 100 far searches were partial with 39% of the points lost, and three in `majorities.rs` |
| 610: an import must outlive one server of three, where it had to fail | Stricter. Other tests still require a failed import to leave nothing. Its Python test needs `--without-witness`, which is 606. | |
| 421: the refusal is tested with two folders, not one | Sound. A folder that holds the whole import tells no rows apart, the documents say that it needs no flag, and both cases are tested. | |
| 219's tests | As strict: the same queries and 0.95 as before 98b71793, and close and exact queries besides. Lists that had to be empty may now have strays, by design. | |
| The crowded server's budget follows its measured size (514) | Sound, but the 128 MiB had also bounded its start | That bound is back, and holds |

## A reading of those replacements

Another reader judged f4865933, 9c6c84ac, 157883ac and eda226cd from the code alone. Nothing was run, and the seeds' traces were taken [as recorded](long-runs-of-seeds.md#with-the-restored-checks).
No check of lost writes or wrong answers changed.

| Change | Was the old check wrong? | Can the new one pass a breach that the old one caught? |
|---|---|---|
| A queued request has one turn after those ahead | Yes. Its 50 delays were fitted, and no promise gives them. | **Yes, of promise 8.** `calm_of` passes over a request that is answered after the calm, which may last only 1.5 s. At 9 ms a step, one that hangs behind one write used to fail at 0.9 s. It now has 1.8 s, and so outlasts such a calm unjudged. It should be judged whenever its turn ends within the calm. |
| Readiness counts from the last delayed message | Yes. The 14 s for a shunned server were too many. | **Yes, narrowly.** After noise every server has up to 13 s, where one that was never shunned had 10 s, as in the audit. The reason given holds only for shunned ones. Service keeps its 10 s. |
| The 11 s count from a dead server's last message | Yes. A server that is still heard is not silent. | No |
| The 11 s allow for a slow clock | Only if they are by the servers' clocks, as deadlines are. [operations.md](../docs/recovery.md#when-a-server-waits-for-a-witness) does not say so. | **Yes, as that is worded.** No crash comes between 11 and 11.46 s now, and seed 30002877 waited after one at 11.07 s. |
| Only admitted voters count as serving | Yes. The guarantees count a waiting server as down. | No. Grace may begin later, but the 10 s are harder to meet. |
| Edges are inspected only while the furthest replica has a lease | Yes. Three replicas that lag do not show that a slot is free. | Only a passing one. Such a partition's own edges are skipped too, though only its free slots are in doubt. The final `check` is unchanged. The last recorded run of `early-slot-reuse` was before this change. |
| A run waits for its last replies | Yes. A deadline can be over 3.5 s. | No. A late or missing reply still fails. |
| The audit no longer expects 612 | Yes. It excused a miss. | No, it is stricter |
| The crowded server starts within 128 MiB | The bound had been lost | No, it is stricter |
| Expected failures of 218, 606, 627, 628 and 712 | They replace nothing. That of 712 has its old body. | No. But 627's row in the guarantees says "waits" where four servers were promised to serve. That is a narrower promise, and no fix. |
| `revival-without-all` names a test of `consensus` | The scenario is right, but no longer caught the patch. Nor did the first form of the new test. | No. The scenario stays, and so do the new test's assertions. That patch no longer shows that the scenario can fail. |

## What was tightened

| Finding | Now |
|---|---|
| A queued request could outlast its calm unjudged | Its turn is judged if it was sent in a calm and the turn ends within that. Stalled and troubled servers stay excused. `a_turn_that_ends_within_a_calm_is_judged_although_the_reply_comes_after_it` tests the check. |
| Every server had up to 13 s to be ready | Only one that has been seen shunned counts its 10 s from the last delayed message. The rest count from the end of the faults. |
| The 11 s allow for a slow clock | The allowance stays. A server counts that silence in its own ticks (`LONG_TICKS`), and operations.md now says that the time is by its clock. |
| The test of a lost request for a witness asserted on `settled`, which `SeenSettled` also advances | It asserts on `acknowledged`, which only a leader advances |
| Promise 18 exempted 712, and 627's row said "waits" | Both promises stand, and name their known issue as a shortfall |

The tests of `sim` and `consensus` pass, with no seed changed. So do 20010104, 30000611, 30002877 and 31000767, though their runs may have shifted since they were traced.
Of the 300 seeds from 31000000, 299 passed. Seed 31000229 failed a check that had not changed, and is filed under [630](bug-630-writes-stall-after-grace.md).
