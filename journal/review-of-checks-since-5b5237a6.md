# Are the changed checks as strict as those of 5b5237a6?

Someone who wrote none of the changes read the diffs of the tests, the audit and the scripts, and compared the lists of tests' names. Nothing was built or run for this.

## Still weaker

| Check | What it no longer shows |
|---|---|
| Service after a power cut from which some servers stay away | Clusters of 4 to 11 had to serve, and now may wait for a spare witness. This is a change of the product. The number of waiting cases is pinned, and the harm of going on is staged. Five tests moved from 4 or 5 servers to 6, or from 6 to 10. One in `turnover.rs` waits 13 s before its power cut. The audit's `standing` among 4 or 5 is now a known issue. |
| The audit's race of `import --append` | It passes `--drop-payloads`, so the default, which merges, is not raced. |
| `crates/search/tests/searches` | Searches are pinned to rung 3, so the limits on cost do not bound higher rungs. The tests of faults and writes are repeated unpinned. One test of faint likenesses scores 0.935 at rung 3, and passes at the rungs that trials earn. |
| The cost of measuring recall | The limit was 0.5% of a core for shadow searches, and is 3% of a server's threads for trials. |
| Real-server tests in Rust | Twelve run at once beside the Python tests, where 16 ran beside Miri. Three timed groups now run alone. |
| The audit's short runs | Four run at once, and a busy host excuses misses. In one run 20 seconds were busy, and nothing was excused. |
| Three tests of a damaged survivor | They were expected failures of mending or exporting in place. They now pass by `trellis salvage`, with stricter checks of the rows. |
| The README's example | Where the hub lacks its model, another model stands in. |
| The proxy | Only TLS is tested through nginx, and an append no longer sends `Upsert` through it. |

The harnesses also turn markers off, so by default no run of faults under load has them.

## Weakened, and since mended

- Deleting format 7's tests of filters took the golden check of `Filter` and a round trip with it. Both are back.
- Two counts during an upgrade lost their deadlines, and one its workload. Both workloads are back, with a limit on bytes sent in place of the clock. That limit has not been seen to fail.
- A write through a paused server may be refused, so its retry on a stale collection was not reached. A new test reaches it by a cut.
- After the upgrade under load failed once, fewer real-server tests ran at once. That was undone, and the failure is bug 636.
- The tests of small clusters allowed every case to wait, and the audit's had lost its second power cut.

## As strict as before

Every step of the old `scripts/test` is in a stage, no test is retried, and Miri and the Python lints cover more. The eight audit runs keep their flags and seeds.
So do the tests in which flags became the calls `revive` and `end-wait`, the limits on memory, the moved tests, and those of S3, the chart and Qdrant's offsets.
The other deleted tests went with the behaviour that they tested.
