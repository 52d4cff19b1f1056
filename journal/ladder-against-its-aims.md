# The ladder against its six aims

This is where it stood at 2d7b3099. **One aim holds, two hold in part, two have not been shown, and one is missed.** No kind that was measured has a recall under 0.95.

| Aim | Verdict |
|---|---|
| 1. Every hard kind has 0.95 on real servers: quiet, as 1% of a saturating stream, and after a switch. Also at 3M rows, and grown by upserts. | **Holds where measured, which is a small part.** |
| 2. Ten data sets that were written blind pass too. | **Recall holds. One set fails the harness's other limit.** |
| 3. On real embeddings, ten times the rows cost at most 1.5 times the CPU. | **Not measured.** |
| 4. Saturated at 10M, a search takes two thirds of 5b5237a6's CPU. | **Probably, but not measured side by side.** |
| 5. `measured_recall` is within 0.01 of the benchmark's, within a minute. | **Holds.** |
| 6. `walk` is smaller, and can be read from top to bottom. | **Not in any way that counts:** 3,315 lines against 3,318. |

## 1. Hard kinds

**On real servers.** Five of one thread each, with a release build of 2d7b3099 and 400,000 imported rows:

    python -m hard run CASE --servers 5 --share-files --ways import --saturated --settle-s 8 --deadline-ms 500 --k 10,100

| The worst kind, at k = 10; 100 | Four searches at a time | 1% of a saturating stream | After a switch |
|---|---|---|---|
| `scenes-with-objects` (bug 231) | 0.976; 0.987 | 0.975; 0.984 | 0.978; 0.974 |
| `translated-topics` | 0.991; 0.996 | 0.993; 0.996 | 0.997; 0.996 |

All 32 rows passed. The deadline was long, so this says nothing of partial replies at the default one. Even so, 22 searches for a hundred failed after a switch.

**In process,** on ten servers, with each kind as a vanishing share of its stream: 54 of the 149 cases, in 588 rows of a kind and a k of 1, 10 or 100, with 400 to 600 queries each.
All had [today's rungs](rungs-at-scale.md), and 19 cases the fix of [bug 830](bug-830-floor-for-a-hundred.md), which only adds effort.
The least recall was **0.953**, for `hybrid-catalogue/brand-elsewhere` at k = 1, whose standard error is 0.01. **Twelve rows have over 0.5% of their searches under a half,** nine of them at k = 1. That kind has 4.8%.

**Not measured:** the other 95 cases, k = 1 on real servers, collections grown by upserts, and the sets at 3M rows, which were [last replayed](what-the-margin-buys.md) under the older rungs.
Bug 830 shows that an import's evidence is not the worst case: more trials can *lower* a rare kind's rung. Only two cases were tried with many trials for a hundred results.

## 2. Blind sets
[All ten passed 0.95](blind-cases.md) at ef03d063, and are among the 54 cases above. `hybrid-catalogue` fails the limit on searches under a half, as it did then. The ladder has changed since they were first run, and no new sets were written.

## 3. Real embeddings
`python -m hard run --set prose` makes the data, at 2.9M rows and a tenth of them. [Only the tenth has been measured](spread-of-misses.md#not-done).

## 4. CPU at 10M
Flat out with no writes, [778dea0f took 454 µs](where-the-time-goes-on-one-host.md), and [5b5237a6 took 715 to 883](evidence.md#what-it-gained-nothing-yet-against-5b5237a6). That is 0.51 to 0.63, but from separate runs.
In turns, at their own rated loads and with writes, [f9f734c1 took 0.48 and 0.52 of it](runs-of-f9f734c1.md) in two rounds, and 1.8 in a disturbed one.

## 5. The measured recall
Six servers of 7f4e348b had 2M rows of the stand-in, and 4,000 skewed searches a second with writes, for 60 s. The benchmark scored **0.9872** ± 0.0006.
`measured_recall` was 0.9871 ± 0.0065 after 15 s, and **0.9879** ± 0.0030 after 59. [At 10M](evidence.md#what-it-gained-nothing-yet-against-5b5237a6) an earlier build was within 0.002 in three runs. It was not compared at 100M or more, where trials are far rarer.

## 6. The walk
The counts are of `crates/search/src/walk`, with the old `walk.rs`. It has gained scans of matches, and lost the spot check. `walk/mod.rs` now shows a whole walk in one loop, but the trigger still has ten rules.
