# Payloads

## The problem
A marketplace needs a price, a seller and a stock flag with each vector, and changes them far more often than the vector. Without payloads it needed a
second database. A collection that has none must not pay for them.

Only the chosen options were built. The others were set aside by argument, so they have no figures.

## Where they lie
| Option | Why not, or why |
|---|---|
| Inside the record | Records would vary in size, and payloads would crowd vectors out of the blocks that every search reads and caches. |
| A blob beside each segment | Every list of blobs, the scrub, sparing and salvage would have to learn of a second file. |
| **After the records, in the segment's own blob** | All of those work unchanged. A merge reads its sources' records twice: once to write headers with offsets, and once to copy the payloads. |

The offset is in the record's header, so no index is kept in RAM. The header grows from 16 bytes to 48, but only in a partition that has needed it. Others write the
same bytes as before, as the golden files show. One thing did assume that a blob is all records: the cache's preloader, which would have run past its slots.

## Changing one
| Option | Why not, or why |
|---|---|
| Overwrite the point | It makes a new vertex and a tombstone, so it costs more than an insert. |
| Send the change, and let each replica merge it | Applying a command would read the disk, on the control thread, and a bad block would stop a replica's log. |
| The gateway reads, merges, and writes if the id is unchanged | Of n concurrent changes of a hot id, one succeeds in each round, so they take n² / 2 tries. |
| **The directory reads and merges while it holds the id's queue** | Nothing is tried again, and all waiting changes become one write. The log carries the whole record, so the cost grows with the payload. |

There were two traps.

- **One number cannot serve.** If a change raises the version, forwarding pointers no longer match their vector, and a reassignment takes the id for overwritten and leaves it in its old cell.
  If it does not, the reassignment brings the old payload back. So a record has a version for searches and a revision for the directory, and the directory fetches the payload
  for a reassignment too. The reassigner never reads payloads.
- **A merged change is not like a coalesced upsert.** A leader that steps down tells coalesced upserts that they were not taken, which is true, since they were never visible. A merged change
  may be in the log. At first its outcome was then unknown, so an orderly change of leader failed writes, which the simulator caught. Now the
  entry and the intent list every merged change, and any leader answers them all.

## Returning them
| Option | Why not, or why |
|---|---|
| A get of the hits' ids | It adds a directory lookup and a Raft read, and may return another vector's payload. |
| Each holder sends its hits' payloads to the coordinator | No extra round trip, and it could use the cache and io_uring. But it reads payloads that later visits displace, and it lives in the search engine. |
| **The hit names its record, and the answering server fetches it** | Only `k` payloads are read, and the engine gains one field. If the vector has gone meanwhile, the search is repeated. |

Reranking knows a record but no longer its vertex, so the extended header holds the address.

## What it costs
`crates/trellis/examples/payloads.rs`, with one call at a time, on three one-thread servers and 8,000 vectors of 96 floats, restarted before the reads. It is one run on a busy host, without LTO,
so gaps under a half mean little. The figures are µs of all servers' CPU for an item, over gRPC / HTTP. Writes and gets are in batches of 100, and an upsert includes its linking.

| Payload, ids | Upsert | Change | Get | Search | Search `with_payload` |
|---|---|---|---|---|---|
| none, integers | 434 / 511 | 193 / 173 | 109 / 108 | 324 / 246 | 215 / 391 |
| 200 B, integers | 455 / 564 | 307 / 346 | 153 / 165 | 203 / 224 | 1,861 / 2,499 |
| 200 B, UUIDs | 447 / 504 | 295 / 330 | 163 / 163 | 329 / 359 | 2,635 / 2,495 |
| 200 B, URLs | 484 / 601 | 293 / 318 | 203 / 155 | 2,561 / 2,249 | 2,501 / 2,125 |
| 16 KB, integers | 1,342 / 1,150 | 1,116 / 1,181 | 323 / 278 | 429 / 461 | 2,845 / 2,549 |

The Python client's own CPU for an item was 12, 13 and 105 µs for an upsert with none, 200 B and 16 KB; 16, 12 and 69 for a get; 7 to 13 for a change; and 0.6, 0.9 and 1.4 ms for a search `with_payload`.

**The worst gap is `with_payload`, at about ten searches.** Each hit takes a message, a job on another thread, and two uncached reads in a row, at about 50 µs of CPU a read on this host.
The floor is one read a hit, or none for a cached payload. To get there, take the header from the block cache, where the search has just had it, read all of a reply's payloads in one io_uring
batch, and let the cache keep hot ones. A change took 0.6 to 0.7 of an insert, and the aim was half. Linking is unusually cheap in a graph this small, so that needs measuring again at size.

## Carrying them after all
That gap was closed by the option that had been set aside. A record's handle can ask for its payload, which the cache and the ring then gather with it, and the results carry up to 256 KiB of them.
Only larger ones are still fetched. At 4M on ten servers, flat out on 16 cores of a busy host, a search `with_payload` took 559 µs of servers' CPU once its payloads were cached, against 479 and 516
without. With 4.6 reads a search it took 738. Long string ids take the same path, and were not timed.

## What checks it
A third of the simulator's seeds have payloads. Each change adds a member of its own, so a get shows exactly which changes it has.

| Planted bug | Caught by |
|---|---|
| A checkpoint leaves out changed payloads | seed 4 |
| A merged change is reported as not taken | seed 19 |
| A reassignment undoes a change | seed 22 |
| A change strands a vector in its old cell | no seed in 150 s, so it has a directed test |

The simulator has only integer ids, and does not read hits' payloads. Tests of real processes cover both.

## Exports
An export starts without a column of payloads, and starts again at the first point that has one. So a plain export is unchanged, and still goes to the bulk builder. Any other is restored by
upserts, at the pace of linking. Teaching the builder keys and payloads would remove that limit.
