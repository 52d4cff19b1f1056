# The new walk lowered the rated load

## How we knew

The [new walk](fast-walk.md) was judged by recall and mean CPU in one process, on a busy host. Its first comparison with d7f54cc on an idle
cluster came only after it had landed, together with shared lease rounds, a cheaper client and paced writes. We expected twice the rated load.
It was a fifth: about 2,000 searches a second, against 10,000. Flat out it gained 4%, at recall 0.992 instead of 0.973.
The p99 was 11 to 17 ms at every rate from 1,375 to 5,500 a second, so the cause was not queueing.

## The cause

These are single runs of b151329 on another idle 32-core EPYC, which has AVX-512, with 10M vectors on ten servers. First, 4,000 even queries
were sent one at a time over HTTP. One that scanned over 30,000 codes counts as a fallback.

| | Share | Mean ms | Hand-offs | Steps | Codes scanned |
|---|---|---|---|---|---|
| Fell back | 1.15% | 10.8 | 4.5 | 690 | 658,000 |
| The others | 98.85% | 2.1 | 0.6 | 178 | 2,100 |

Fallbacks were 72% of the slowest hundredth. The prototype's trigger fired for 0.26% of such queries, which a p99 does not see. Ours has four more
signs, and fires for just over 1%. We did not find out which sign is to blame.

A fixed beam has no slack and no fallback, so it shows what the rest of the build can do. This is the main job with skewed traffic, for 6 s at each rate:

| Searches a second | Default: p99 ms; recall | `--beam 96`: p99 ms; recall |
|---|---|---|
| 5,000 | 10.5; 0.993 | |
| 11,000 | 13.1; 0.993 | 7.3; 0.982 |
| 22,000 | 42.9; 0.990, and 0.6% failed | 10.7; 0.985 |
| 35,000 | | the deadline, and 3.9% failed |

Flat out, this host answered 41,000 a second at 668 µs. d7f54cc was not run on it, so the two hosts' figures give no ratio.

## What we chose

[search-effort.md](search-effort.md) has what came of this plan. Each sign was added to bring a kind of query in `tests/hard` to 0.95, so none may be loosened without running all of those again.
A fixed beam is no default, for the same reason. In order:

1. Count the signs on the benchmark at 10M, and bring the share of fallbacks well under 1%.
2. Shorten the fallback. It scans some 370 cells, and its patience grows with each find, which probably sends the baton back to earlier servers.
3. Spend the margin of recall. A beam of 96 takes about half the steps, and still gives 0.98.
4. Judge every such change by the rated load on a cluster. The mean hid this: fallbacks add only 7,500 codes to it.

Even with the fixed beam, a search with its writes took 900 µs at 22,000 a second, and 50,000 allow 544. So the walk alone will not get there.

## A scaling run that proved nothing

`scripts/known-issue-scaling --warm-up 12 --seconds 8` gave twenty servers over 2.5 times the searches of ten. That cannot be scaling: a search took 1,100 to
1,600 µs on ten servers and 1,100 on twenty, with half the hand-offs. Most likely 12 s is too short for the smaller clusters to fill their caches. We discarded it.
With 32 s, ten servers took 800 to 1,000 µs, and the ratio was 1.36. The script had called the first run a pass, so it should check that the caches are warm.
