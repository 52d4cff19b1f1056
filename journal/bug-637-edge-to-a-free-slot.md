# 637: an edge points at a free slot (open)

**Found by** the simulator, at ef03d063: `cargo run --release -p trellis-sim -- 50000351 --log info` repeats it in 20 s. Seeds shift with the code, so use that commit.

**How it showed.** `GraphIsSound`: on all three replicas, slot 3 of cell 35 has an edge to slot 2 of cell 45, which is free on all three of its own. That falls short of promise 13.
No client had been given a wrong answer, and no write was lost, when the check ended the run.

**Circumstances.** The check failed at 52.9 s, as the sixth generation of cells was announced, and 11 s after a dead server had come back. The run has read replicas and two new servers. No disk went back.

**Cause.** Not known, and no fix was tried. The code that reclaims slots has not changed since 5b5237a6, so the bug may be older. Two leads:
- The edge may be older than the report, since the check sees a free slot only while a partition holds its cell. Find when it was added, and whether cell 45 had been released meanwhile.
- The check ignores revoked edges, which promise 13 allows. If a partition had been excused from a round, the check is wrong and not the product.

**Tests.** It has no directed test.

Seed 30001601 once gave such a report, [which was the simulator's mistake](long-runs-of-seeds.md).
