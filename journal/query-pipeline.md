# One query pipeline

**Problem.** HTTP, gRPC, its stream, batches and Qdrant's API each had their own way from a request to the engine, and Qdrant's gRPC, named vectors and fusion would each have added to all of them.

- Grouping existed twice, and the retry after a stale alias in three places.
- Retries nested: 16 for vectors, round 3 for partial replies, round 8 for changed payloads.
- Only integer ids without payloads avoided a task and a boxed future. So no collection that was made through Qdrant's API did.
- A search waited for memory in three places, and held up to three charges.
- Qdrant's `Backend` parsed the JSON body, so no other protocol could use it.

[ARCHITECTURE.md](../ARCHITECTURE.md#the-query-pipeline) has the result. These are the choices.

## The fast path
The engine's answer already carried string ids and payloads, up to 256 KiB, so nothing in the search had to change. The fast path is two plain functions, one before the walk and one in its callback.
Whatever they cannot finish goes on in steps with the answer that it has, so no walk is wasted.

## Grouping
Qdrant's groups used to be found by one search for their names, and then one for each group. Trellis's own are the special case of one point in a group. So one state machine now serves both: once it has the
names, a round seeks all the incomplete groups together, and most are complete before that. It also groups the candidates of `mmr`, and the points of a scroll.

Only a string's key is kept, since values may be 64 KiB long and there may be 10,000.

320 random queries for groups took 22.7 s before and 5.5 s after, with the same replies. The worst case is many large groups that lie one behind another, which take a round each, in turn. They used to run 16 at a time.

## Memory
The size of payloads is not known in advance.

| Option | Verdict |
|---|---|
| Reserve the most that the query could take | That is 2 MB at `k` = 10, so a server of 256 MiB would run 16 such searches at once. |
| Grow as payloads arrive, and wait where need be | The old way. Searches waited while they held payloads, at three places that each had to trade the charge for a claim. |
| **Reserve what the collection's payloads have lately taken.** Grow only if that needs no wait, and otherwise drop everything, wait for at least twice as much, and begin again | Only one place waits, holding nothing but the query. A wrong estimate under pressure costs a second walk. |

Gets, scrolls and edits still wait between their reads, outside the pool. A batch also has the memory of its reply, which grows as its searches end.

## A stream's lookups
A stream kept the searches that needed a lookup in a second kind of batch, with their own timers. Each now takes the same steps as any other search, in a task that is charged 14 KiB, and they share one lookup.
So a search that is invalid in any collection is now refused before the lookup, as it always was over HTTP.

## What it costs
CPU of the search thread, in µs for each search, on collections of 1,000 points or fewer, so that the gateway's share is large. The builds had no LTO. The machine was busy, and alternating runs
differed by 20%. So both servers were pinned to one core and searched at the same time, seven times. The table has the medians, and the range of the pairs' ratios.

| | Before | After | Ratio |
|---|---|---|---|
| Stream, plain | 112.8 | 114.7 | 1.01 to 1.03 |
| Stream, with payloads | 147.0 | 130.0 | 0.87 to 0.90 |
| HTTP, plain | 417.0 | 417.8 | 0.99 to 1.02 |
| Qdrant, with payloads | 384.3 | 367.7 | 0.94 to 0.96 |

**A wrong guess.** We expected one collector for every kind of hit to cost the plain search nothing. In a profile of the first version, all samples over those in the engine had gone from 1.79 to 1.88 on a stream.
Each hit was built with room for a key and a vector and then copied, and the charge was trimmed under the pool's lock. Plain hits are now made directly, and their charge is left alone.
The 2 µs that remain have not been traced. The callback now carries the whole query, with a copy of its vector, in case the search has to go on.

**Another.** The change was expected to remove about 900 lines. Without comments, imports and tests, its files grew from 3,395 lines to 3,571. The duplicates did go, but decoding Qdrant's requests apart from answering
them, and a typed query and result, took more than that.

## What is still twice
A call of Qdrant's API has several steps, such as reading examples before a search, and all must be on one collection. So it resolves its name once, and is repeated whole if that was stale, as its writes are.
Its searches are given that collection and make no lookup, so the two retries never nest.
