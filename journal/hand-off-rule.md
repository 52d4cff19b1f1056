# When to pass the baton

*The threshold and the slack here were calibrated for each collection, until [stopping.md](stopping.md) replaced them. The `handoffs` example is at 48edeca.*

## The problem
A hand-off costs a message, a second round of reads, and on a real network most of a search's
latency. Following every edge that leaves a server finds the most, and visits most of the cluster.

## The rule
A holder first expands everything in the beam that it holds, over all of its partitions. Then it
estimates, for each partition, how many of the results that partition would improve
(remote-scoring.md). It takes the most promising partition that has a replica on a server whose
partitions together pass a threshold, and of those replicas the server with the most to gain,
allowing for load. If there is none, the search is over.

10M stand-in vectors, 10,000 queries, in one process:

    trellis bench generate data --rows 10M
    cargo run --release -p trellis-search --example handoffs -- data work 40 64/0.2/0.2

| Threshold | 10 servers: recall | hand-offs (p99) | 40 servers: recall | hand-offs (p99) |
|---|---|---|---|---|
| 0: follow every remote candidate | 0.9726 | 2.43 (6) | 0.9742 | 7.00 (18) |
| 0.02 | 0.9718 | 1.36 (4) | 0.9720 | 3.61 (12) |
| 0.1 | 0.9698 | 0.84 (4) | 0.9657 | 2.08 (8) |
| 0.2 | 0.9668 | 0.63 (3) | 0.9588 | 1.52 (7) |
| 0.4 | 0.9618 | 0.45 (2) | 0.9466 | 1.04 (5) |
| never pass | 0.8995 | 0 | 0.8001 | 0 |

The best threshold differs with the cluster and the data, so it is calibrated: the beam is fitted to
use 55% of the misses that the target allows, and the threshold takes that to 80%.

At the same settings one server expands 54.0 vertices, 10 expand 58.3, and 40 expand 65.4 (1.21
times). The extra are local vertices that a later holder's finds push out of the beam. One server
reaches 0.9697 with those, and needs only 43.5 for the 0.959 that 40 servers reach: **at equal recall
the ratio is 1.5**. We spend steps to save hand-offs on purpose, since a step costs a few microseconds.

## No visited set in the baton
A vertex that was scored and fell off the beam would only fall off again, since the bound never
rises. So only the beam travels, and a later holder with a replica of the same partition may score a
few vertices twice. Remote candidates are most of the baton's 2.7 to 3.8 KB.

## A beam that follows the query
Queries differ widely in how many vertices are nearly as good as their tenth. Keeping all that score
within a *slack* of the tenth, between a quarter of the usual width and three times it, spends the
steps where they find something. On one server:

| | Steps | Recall | | Steps | Recall |
|---|---|---|---|---|---|
| beam 48 | 51.0 | 0.9574 | slack 0.17 | 43.5 | 0.9586 |
| beam 64 | 66.4 | 0.9686 | slack 0.20 | 54.0 | 0.9697 |
| beam 100 | 101.3 | 0.9806 | slack 0.25 | 78.1 | 0.9824 |

Calibration keeps the slack only if it beats the fixed beam on the collection's own data. It applies
to searches for ten results; any other number gets a fixed beam.

## No entry point
A search begins by scanning the codes of its home cell, about 1,750 of them in one sweep of memory.
Scanning only 256 of them took 58.0 steps for 0.9671, against 54.3 for 0.9691, and saved no time that
we could measure. The scan needs no entry vertex to be kept alive under deletes, and with the
fingerprints it is what finds a saved vector every time. With noise of length 0.3 added to 5,000
stored unit vectors, on 40 servers, one was missed.
