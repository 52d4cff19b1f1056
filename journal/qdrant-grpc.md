# Qdrant's gRPC API

**Problem.** Qdrant's Go, Java and Rust clients speak only gRPC. Its messages mean what the REST API's JSON does, and 2,500 lines already decode, check and refuse that.

| Option | Verdict |
|---|---|
| The official crate's generated types, converted to ours | Each option would be decoded and refused twice, and a new field would be skipped unseen. A payload becomes a tree of hash maps, many times its size. The crate has 10,800 generated lines, which every build would compile. |
| The same, generated from its protos | Only the build is quicker. |
| **Rewrite the request as the REST call's JSON, led by the protos' descriptors** | Chosen. No code is generated. What differs is a table of about 40 rules, and all else keeps its name. An unknown field is refused. Rights, limits and memory are those of the REST call. |

Replies are written directly for points, and from their JSON for payloads and the rest.

## What it costs
One server with one search thread, and one client that sends 300 searches through Trellis's own `Search` and then 300 through Qdrant's `Query`, seven times. These are development builds on a busy host.
The table has the search thread's µs for a search, and the median and range of the pairs' ratios. Small collections make the gateway's share as large as it can be. The aim was 1.3.

| Dimensions, points | Payloads | Own | Qdrant's | Ratio | With floats as text |
|---|---|---|---|---|---|
| 96, 1,000 | no | 251 | 254 | 0.97 (0.90 to 1.32) | 1.11 |
| 96, 1,000 | yes | 319 | 382 | 1.13 (1.00 to 1.60) | 1.21 |
| 96, 30,000 | no | 496 | 526 | 1.10 (0.89 to 1.39) | 1.14 |
| 96, 30,000 | yes | 642 | 678 | 1.06 (0.84 to 1.28) | 1.01 |
| 1,536, 1,000 | no | 448 | 468 | 1.03 (0.83 to 1.33) | **1.70** |
| 1,536, 1,000 | yes | 455 | 523 | 1.15 (0.86 to 1.30) | **1.56** |

It was measured again on an optimised build without LTO, with 1,000 points and nine pairs of 400 searches, on a busy host. Every median is under 1.3, but single pairs are not.

| Dimensions | Payloads | Own | Qdrant's | Ratio |
|---|---|---|---|---|
| 96 | no | 247 | 284 | 1.16 (0.89 to 1.33) |
| 96 | yes | 319 | 352 | 1.17 (0.83 to 1.37) |
| 1,536 | no | 457 | 586 | 1.28 (0.80 to 1.58) |
| 1,536 | yes | 686 | 780 | 1.12 (0.82 to 1.32) |

**A wrong guess.** We expected printing and parsing a float to take 70 ns. It took 220, since a query's JSON is scanned once for each form that it may have. So a list of floats is now passed on as one string of Base64.

## What the protocol cannot say
An empty payload and none are the same, and an integer above 2^63 in a payload comes back as a double, as from Qdrant.
