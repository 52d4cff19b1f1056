# What became of the checks and promises that were loosened before fcdde5a4?

A model that made none of these changes read each one's code or text at 2c11d7da, beside [the earlier review](review-of-checks-since-5b5237a6.md).
No test was run or changed for this. **Most are still looser.** Those checks concern service, time, cost and coverage, and none excuses a lost write or a wrong answer.

## Checks

| Commits | Change | Now | Why |
|---|---|---|---|
| ac52d6ac, e0609349, a5b6f26f | Serving after a power cut needs 6, 8 or 12 servers, and tests got larger clusters. | **Still looser** | The product waits there (606, 627), since going on lost writes (109). |
| e0609349, 3a8545d2 | The audit excuses no service among four or five after `standing`. | **Still looser** | `audit/check/known.go` reports it as 627, and only if a server says that it waits for a witness. |
| 1abdd409 | The simulator excuses that wait later. | **Still looser** | Every late server must await the victim alone, and `status` must name the remedy. |
| ab879836 | The simulator excuses some refused lookups. | Looser, but as strict as the promise | The lookup must be sent within grace, to a server that has no data directory open. Grace excuses errors. Silence and wrong replies still fail. |
| d26354dc | No slot counts as free until a replica has got as far as a dead leader. | As strict for any edge that stays | The old check [reported a sound edge](bug-637-edge-to-a-free-slot.md). An edge that dangles only within that gap is unseen. |
| 7c2976d9 | The audit and the harnesses turn markers off. | **Still looser** | It is harder on the witnesses, but no run of the audit has the marker by default. `test_markers.py` has it. |
| 7c2976d9 | Three tests of 116 pass through `salvage`. | **Still looser** | They check the rows more strictly, but nothing mends such a survivor in place. |
| 2ac9f724 | The audit's race of appends passes `--drop-payloads`. | **Still looser** | `test_late_writes.py` now stages one race of an append with versions. The audit races no merge. |
| 9fa8bd93 | Four audits share the host, and a busy host excuses misses. | **Still looser** | CI does not pass `-timely`. No breach is excused. |
| cadd32f3, 49b9b0fd | Tests of searches are pinned to rung 3. | **Still looser** for cost | The tests of faults and writes are repeated unpinned. Nothing there bounds a higher rung's cost. |
| 5de03627, 0d27b398 | Measuring recall may take 3% of the threads, not 0.5% of a core. | **Still looser** | It takes 1%, and 3% while evidence is thin. |
| 0d27b398 | The strict rung needs 2,400 hard trials, not 600. | **Still looser** | After 600 the test asks only for the usual rung. |
| 8625bca6 | The test that a slight overload or a bulk load refuses no write was deleted. | **Still looser** | The throttle's tests show that a stall, a backlog or another key's flood cuts no usual write. A bulk load may be refused, as promise 6 says. |
| 620da613, 19c94f73 | Counts during an upgrade lost their deadlines. | **Still looser** for time | The limit is two bytes of traffic a row. We found no record that it has been seen to fail. |
| fbc27d2e, b2836741 | Two tests send upserts again. | **Still looser** | Their subjects, facets and evidence, are checked as before. They no longer show that each write is saved at once. |
| b01cb7d9, 8bbdbdf7 | Workloads on slow disks grew to 30,000 and 6,000 writes. | As strict | Both are larger. The first now also asserts that some writes did not fit. |
| ddd28b21 | nginx is tested only with TLS. | As strict for the file that is shipped | That file uses TLS, and its test now covers Qdrant's gRPC. No test sends streams through a proxy without TLS. |
| a11a1da3 | The README's test may use another model. | **Still looser** | The example's code runs, but perhaps not with its model. |
| 7bb001a6, 73442612, 1a58b1ab, 0e4d0345 | 3 MiB more, fewer tests at once, a test withheld, and an unreal beat. | Restored | All were undone before fcdde5a4. The real beat showed [761](bug-761-a-read-cut-short-was-taken-for-proof.md). |
| b3986f85 | `distant_servers` passed only on its four seeds. | Stricter | It runs [without hedges or an allowance](long-beat.md), on eight seeds, and passed on 100. |

## Promises

| Commits | Change | Now |
|---|---|---|
| 875aaf1f | Format 7 lost rolling upgrades. | **Still weaker.** |
| 7b346386 | Promise 7 became statistical for rare kinds of query. | **Still weaker,** and a known issue (901). |
| 7c2976d9, a5b6f26f, acc5a8ba | Losses 104 to 120 and the misses of 219 became limits. | Restored as open bugs, with expected failures. They are not fixed. |
| 1b9dbe8e | Late unknown writes and Qdrant's `{}` became limits. | The first is an open bug again (351), with an expected failure. The second is **still a limit.** |
| 8625bca6, 947af4c2 | Writes are throttled, and slower. | **Still weaker.** |
| 2d586dac | Named graphs were not isolated. | [Restored](bug-902-searches-of-different-graphs.md) in format 10. |
| f5582367, c7ada7b6, 18c659e4 | Failing runs became known issues. | [720](bug-720-check-at-two-billion.md) and [`has_id`](bug-2202-long-lists-of-ids.md) have fixes. 830, slow disks and the partial replies at 1B are **still open.** |
| ac7f4750, a6c0cc5a | 224, 121 and W12 left the documents unfixed, and A5 shrank. | All three are known issues again. The failure with 200 servers is **still only advice** under A5, and a command of `scripts/known-issue-load`. |

This review changed one promise's words. Promise 6 said that overload "never lowers the quality" of a search, although only an idle server takes rung 6.
It now says that accepted searches get all the effort that the target needs. Its measure, the target recall of full replies, is the same.

## Open bugs and their expected failures

Some tests have a bug's older name: H13 for 510, S1 for 707's floods, and A1, A4 and H5 for 612 and 630.
`scripts/known-issue-load` stands for A5, A6, 515, 517, 906, 907, 909 and 2204. 516's page is [many-collections.md](many-collections.md).

These have no expected failure under their own id:

- 121, 627 and 901.
- What waits for format 10: 902, 1601, 1604, 1605, 3006, 3204 and 3223.
- What is left of 633 and 720, and of 902 for a sibling that is sealed or lost.
- 516; 707's drained servers; 904's connections; 905's keys and hashes; and a point that moves during 3402's renewal.
- The rows of the known issues that have no id.
