# Qdrant's API, and calls by filter

## The problem
Trellis had clients for Python and Rust only, no LangChain store, and no adapter in VectorDBBench. Its filters were already Qdrant's, so serving Qdrant's REST API brings all of those at once.

## Where it lives
Only the last was built.

| Option | Why not, or why |
|---|---|
| A proxy process | One more hop and one more thing to run, with keys and limits of its own. |
| Handlers inside the server | They would reach past the public calls, and every promise would need checking twice. |
| **A crate that sees only Trellis's own calls, through a trait** | Keys, memory limits and promises hold as they are. |

A Qdrant collection may mix integers and UUIDs. Both become string ids, whose packed keys keep the integers in order and cost a search no read.

That API cannot say "partial" or "unknown". A partial search is tried three times within the request's time, and is then an error. A write that is not wholly saved is a 504, with its counts.

## What it costs
Ten servers on 16 cores of a busy host, 3M vectors, k = 10, and one Python process as the client, three times alternately. The difference is within the noise.

| | Trellis's HTTP | Qdrant's |
|---|---|---|
| One at a time, p50 in ms | 1.38, 1.49, 1.46 | 1.71, 1.42, 1.51 |
| 32 in flight, servers' µs a search | 768, 747, 822 | 803, 751, 761 |

## What the clients showed
- **Our filters did not quite mean what Qdrant's do.** Its `text` matches whole words in any case, where ours matched a substring. Its `values_count` counts each list by itself, where ours added them up. Both now agree.
- **Neither client asks `/` for JSON,** where the status page is. They are known by their `User-Agent`. And they were three minor versions apart, so no one version would have satisfied both.
- **LangChain's suite passes only 8 of its 24 tests against Qdrant's own local mode.** Those eight pass against a cluster.

## Listing every match
Columns know which vertices match, and directories know the order of ids. Nothing knows both, and a scan of each partition would miss a vector that moved meanwhile. But a full reply with fewer than k hits has
every match, however vectors move. So scrolling and deleting are built on searches, and inherit what the simulator checks of those.

| Matches, of 3M | How | The first 100 |
|---|---|---|
| 200 | One search | 16 ms |
| 15,100 | Searches of ever shorter ranges of ids | 565 ms |
| 149,923 | The directories list ids, and each point is read | 141 ms |
| All | The same | 27 ms |

The second is the weak case, since each search reads records to learn their ids. A column of ids would cure it, for 8 B a point. [Counting](columns.md#counting) needs no ids.

## VectorDBBench
This is one run of `scripts/vectordbbench`, on a build from before 5b5237a6. Three servers of two threads and the benchmark shared 16 cores of a busy host.

| Filter | Upserts | Searches a second, 8 clients | p99, one client | Recall |
|---|---|---|---|---|
| None | 21 s | 1,356 | 6.1 ms | 0.999 |
| A label that 1% have | 20 s | 1,316 | 6.7 ms | 1.000 |
