# The accessor: what a walk asks of the graph

## The problem
A search at 10M took 1,000 µs, where a C++ prototype took 38. Besides its own bookkeeping, a walk scores batches of addresses, expands
batches of vertices, and scans slabs. `graph/src/access` does those three, and gives a sigma beside every score.

## The experiment
`cargo run --release -p trellis-import --example access -- --rows 10000000 --keep FILE` records the batches of a beam search, and replays them
on eight threads. A search has 12 rounds, 107 steps and 1,672 codes, in 177 cells. The example also times the **roofline**: the same batches as bare cache
misses over as much memory, one line for each row and each list.

All figures are medians of wall time **on a busy 32-core EPYC**, built without LTO. One build's medians ranged from 53 to 96 µs with the host's load, so
only runs that alternated are compared, and gaps under 15% mean nothing.

## Each step's gain
Three alternating runs, at a load average near 100. The first row is a single, earlier run.

| | Commit | A walk's calls, µs | A scan of a cell, µs |
|---|---|---|---|
| Hash lookups for each address | 5eb053a9 | 421 | 28 |
| A flat table by cell, a loop for each cache miss in the chain, `prefetcht0` | 139831f5 | 98, 84, 93 | 31, 27, 29 |
| Sixteen scores and sigmas finished in registers; prefetches in a loop of their own | 15942ae2 | 79, 73, 67 | 9.4, 8.2, 8.7 |
| A list of edges decoded once | c3493fa9 | 74, 72, 69 | 8.8, 8.8, 8.2 |
| A scorer prepared in one function; fewer instructions to find a row | 29e2c89f | 78, 65, 73 | 9.0, 8.7, 9.1 |
| The roofline | | 16 to 20 | |

The last two steps are within the noise. In profiles the last one halved the share of preparing scorers, from 16% to 9%. At a load average of 20 to 45
the third row took 53 to 63 µs. One run of the second row on an otherwise idle VM took 81 µs, beside a roofline of 27. The final code has not been timed on an idle machine.

**A scan takes 5 ns a code, which is what memory gives one core. A walk is four times its roofline.** Its last profile:

| | Share | Mostly |
|---|---|---|
| Prefetching rows and anchors, and waiting for rows | 23% | memory |
| Looking up new cells | 20% | memory: the graph's hash table, then the slab's header |
| Expanding | 18% | memory: the list, then the dictionary |
| Finding rows | 14% | some 50 instructions a code, and the headers |
| Scoring, sigmas and states | 15% | instructions |
| Preparing scorers | 9% | both |

The roofline has two waits in a round, and the accessor has five. It also leaves out each new cell's anchor, header and bucket: 1,400 lines beside the 1,780 of rows and lists.

## The query is not prepared once
The prototype rounds the query once, and gained a third by it. Here every anchor gets its own 8-bit weights, as before.
- Rounding once needs the distance to each anchor all the same, and that reads the anchor. So it could save only a part of the 9%.
- It needs two to four more bytes in each row. The graph takes 137 bytes a vector at 10M, and the benchmark's ssd profile allows 141.
- Tight clumps need 16 bits, and huge coordinates more, so a second way of scoring would stay.
- As it is, a scan and a walk give a vertex the same score to the bit, at any magnitude.

This is a judgement from the profile. The other design was not built.

## What did not help
- **Prefetching 24, 48 or 96 rows ahead of the kernel**, to hide arithmetic behind misses: 65 and 72, 57 and 57, 52 and 63 µs, against 55 and 62 for the whole batch first.
- **Prefetching in the loop that finds the rows:** 65 and 74 µs in the same runs.
- **A quick pass for the slabs that are known, and a slow one for the rest:** 71 and 54 µs against 63 and 54. The guess was that loads waited for stores whose
  addresses depend on earlier loads. A microbenchmark then showed that they do not: 0.77 ns against 0.57.
- **Finishing each sixteen scores straight after their products.** The square roots' latency showed, and a scan took 12 µs. In a second loop over 64 it took 8.

## Other dimensions and processors
At 150,000 vectors, one run each, the second row and the last at the same time. The stand-in's components were cut short or repeated.

| Dimensions | A walk's calls, µs | A scan, µs |
|---|---|---|
| 24 | 51 to 66; in two more pairs, 71 to 52 and 54 to 49 | 13 to 7.5 |
| 100 | 39 to 44 | 16 to 6.0 |
| 768 | 285 to 139 | 90 to 20 |

A scan used to prefetch only one line of each row, which is probably why the longest rows gained most.

The tests of `vector` and `graph`, golden bytes included, pass on aarch64 under qemu-user, with the NEON kernel. Its speed is unknown, and so is that of the AVX2 kernel in the accessor.

```sh
CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc \
CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER="qemu-aarch64 -L /usr/aarch64-linux-gnu" \
    cargo test --target aarch64-unknown-linux-gnu -p trellis-vector -p trellis-graph --lib --tests
```

[walk-machinery.md](walk-machinery.md) has what replaced this design.
