# Named vectors, sparse vectors and points with no vector

[docs/vectors.md](../docs/vectors.md) says what users get. This page says why it is built so.

## A head and siblings

| Design | Why not |
|---|---|
| One directory entry with several addresses | It changes intents, hand-overs, generations and backups, and searches would still not be isolated |
| Gateways write each graph | A gateway that dies leaves the graphs different |

So the head is an ordinary collection whose record has the whole point, and each further dense vector has an ordinary hidden collection. Growth, balance, recall and repair work on those unchanged.

- **A sync carries no data.** The sibling holds the id's queue while it reads the head. So late and repeated syncs are harmless, and any leader can send them.
- **The mark `unsynced` is replicated** by the entry that begins a write, and is apart from the intent. A sibling's read would otherwise queue behind the write that waits for it.
- **The simulator catches a sibling that is left stale:** with `stale-sibling.patch` planted, its first seed fails.
- **Only a collection that has siblings, or a point that has a section, has new bytes.** The golden files of the others are unchanged.

## No vector

A point that lacks the head's vector gets a stand-in, hashed from its id, and searches get a filter. A fifth state of slots would save that filter and the stand-in's memory, but `is_live` would have to be
told apart from "has a record" in 27 files, and a collection of only such points could never split.

A search gets the filter [only if it meets such a point](bug-1011-1912-2205-points-with-no-vector.md) (`server/src/query/bare.rs`).

## Sparse vectors

Terms follow no cell, so no router can help. A term is one key of a hidden integer column, with its index above its value, and a search is the scan that facets and orders use. So it is exact while points
move, and needs no new format of storage. With `idf` it takes three scans: of the terms' frequencies, of the points that have the vector, and of the scores.

## What a sparse search costs

**A hybrid search of 1M titles takes 16 ms of CPU, which misses the aim of 5.** One server had made-up titles of 4 to 12 words out of 200,000, drawn with a weight of `1 / (rank + 50)`, and vectors of 16 dimensions.
Each query had three such words, `idf`, two prefetches of 20 and `rrf`, through Qdrant's REST API, one at a time. The builds had no LTO, and the host's load average was 50 to 130.

| Build | Server's CPU ms: dense | Sparse | Hybrid |
|---|---|---|---|
| 50b028d6, while cells were changing; 40 queries | 1.0 | 116 | 94 |
| Only the query's terms are visited ([851](bug-851-rarity-among-many-terms.md)), and eight slabs share a prepared filter; while cells were changing; 200 queries | 0.9 | 17 | 17 |
| The same, settled; 500 queries | 0.4 | 15 | 17 |
| With [two shortcuts](sparse-shortcuts.patch), settled; 500 queries | 0.4 | 16 | 16 |

The first two changes were not timed apart. The shortcuts search a column once instead of twice, and look for a run's end near its start. We expected a quarter from them. They gained nothing and were dropped, since the second search finds its keys in the cache.

| Where the 16 ms go, by `perf` | Share |
|---|---|
| Searching each slab's sorted keys for each term, in two scans: cache misses | 30% |
| The rest of the work on slabs: postings, their records' places, scores and ties | 31% |
| Three scans' steps and wake-ups, the dense search, and the reply | 19% |
| The scan that counts the points that have the vector | 9% |
| Leases, and reading the hits | 7% |

**What stands in the way.** Terms are indexed by slab, so each is sought in the slabs of 468 cells, twice. The last three rows alone are over 5 ms. Reaching the aim takes both a posting list for each replica, and one scan
that counts, waits for the weights, and then scores what it kept.

## Left to do

- Measure dense searches beside a flood of sparse ones, and the time of a write that has siblings.
- A bulk import of such collections, and adding a vector to one that exists.
- A sibling that is lost or sealed is not rebuilt from the head, although it could be.
- Fusion and BM25's tokenizer are only in Qdrant's API.

## Other people's suites

Each ran once against one server, with its tests unchanged. A plug-in sent every client, and Haystack's `:memory:` stores, to the server's port, and supplied a name that Qdrant's suite imports from a newer Schemathesis.

| Suite | Before | Now | Why the rest fail |
|---|---|---|---|
| qdrant-client's congruence | 3% | 290 of 435 | Multivectors, keys with an index, formulas, distance matrices and errors' wording |
| Qdrant's API tests | 3% | 412 of 1,356 | Over 500 have a fixture with a multivector or a quantized datatype. Others need snapshots, strict mode or errors' wording |
| Haystack's store and filters | 45% | 163 of 166 | Three delete by `must: []`, which is refused on purpose |

The API tests passed 398 before polygons, `on_error` and Qdrant's words for an absent point. The congruence tests draw new data each time, so a few come and go.
[Bug 852](bug-852-answers-that-differ-from-qdrants.md) has the failures that are not refusals.
